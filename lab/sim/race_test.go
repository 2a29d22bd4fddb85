//go:build race

package sim

// The race detector makes a history ten times as slow.
const usualHistories = 10
