package replica

import (
	"testing"
	"time"
)

// A write reaches one other depot, which then comes back with an empty disk and cannot be reached.
func TestBugTheLastCopyOfAWriteCountsAsUnshared(t *testing.T) {
	for _, where := range []string{"overlay", "epoch"} {
		t.Run(where, func(t *testing.T) {
			s := newSwarm(t, "a", "b", "c")
			a, b, c := s[0], s[1], s[2]
			split(c)
			a.increment("heirloom")
			if where == "epoch" {
				a.compactNow()
			}
			a.await("the write is shared", func() bool { return b.levelWith(a) && a.Unshared().Changes == 0 })
			wipeBeside([]*depot{c}, b)
			a.world.Run(5 * time.Minute)
			if b.levelWith(a) || c.levelWith(a) {
				t.Fatal("another depot has the write, so the fault was not staged")
			}
			if a.Stats().Unshared == 0 {
				t.Error("a has the only copy of its write, and counts 0 as unshared")
			}
		})
	}
}
