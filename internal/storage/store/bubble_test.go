package store_test

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// inBubble is [synctest.Test] for a test of the store, which must not be a parallel one.
//
// The store takes its Zstandard coders from pools. One that is first used in a bubble makes a channel there,
// and a later test that drew it would end the whole program. Two collections empty every pool.
func inBubble(t *testing.T, f func(*testing.T)) {
	t.Helper()
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, f)
}
