package replica

import (
	"testing"
	"time"
)

// Writes reach one other depot, which then comes back with an empty disk and cannot be reached.
func TestTheLastCopyOfAWriteCountsAsUnshared(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"overlay", "epoch"} {
		t.Run(where, func(t *testing.T) {
			s := newSwarm(t, "a", "b", "c")
			a, b, c := s[0], s[1], s[2]
			split(c)
			const writes = 50
			for range writes {
				a.increment("heirloom")
			}
			if where == "epoch" {
				a.compactNow()
			}
			a.await("the write is shared", func() bool { return b.levelWith(a) && a.Unshared().Changes == 0 })
			wipeBeside([]*depot{c}, b)
			a.world.Run(5 * time.Minute)
			if b.levelWith(a) || c.levelWith(a) {
				t.Fatal("another depot has the write, so the fault was not staged")
			}
			if u := a.Unshared(); u.Changes < writes || u.Unsent != 0 {
				t.Errorf("a has the only copy of %d writes, which it had sent, and counts %+v", writes, u)
			}
			a.node.Crash()
			a.start()
			if u := a.Unshared(); u.Changes < writes {
				t.Errorf("after a restart it counts %+v", u)
			}
			a.world.Heal()
			a.await("they are shared again", func() bool { return a.Unshared().Changes == 0 })
		})
	}
}
