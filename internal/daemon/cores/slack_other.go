//go:build !linux

package cores

// SlackenTimers does nothing: only Linux has a slack to set.
func SlackenTimers() {}
