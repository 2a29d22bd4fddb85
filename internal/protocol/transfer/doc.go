// Package transfer has what the protocols that move bulk data share.
package transfer
