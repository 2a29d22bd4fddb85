package replica

import (
	"testing"
	"time"
)

func TestBugADepotIsStaleAsSoonAsItIsCutOff(t *testing.T) {
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	a.world.Run(time.Minute)
	split(c)
	a.increment("last")
	a.world.Run(time.Second)
	if _, denied, view := c.readLast(); denied && !view.Stale {
		t.Error("a second after the cut, it denies a write of the majority and says that it is fresh")
	}
}
