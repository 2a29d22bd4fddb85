package replica

import (
	"testing"
	"time"
)

// Of three voters, one misses an epoch. Another is then put back on a copy of its folder, and meets only that one.
func TestBugAPlainCopyAndALaggardAreNoMajority(t *testing.T) {
	s := newSwarm(t, "a", "b", "c")
	laggard, owner := s[1], s[2]
	owner.world.Run(time.Minute)
	old := owner.disk.Clone()
	split(laggard)
	owner.increment("last")
	owner.compactNow()
	owner.node.Crash()
	owner.world.Run(time.Minute)
	split(laggard, owner)
	owner.restartOn(old)
	owner.world.Run(time.Minute)
	for _, d := range []*depot{laggard, owner} {
		if _, denied, view := d.readLast(); denied && !view.Stale {
			t.Errorf("%s denies a final write, and says that it is fresh", d.node.Name)
		}
	}
}
