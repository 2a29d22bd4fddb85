package replica

import (
	"testing"
	"time"
)

func TestRestartsThatTakeNoWriteCostTheSwarmNothing(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	a.world.Isolate(c.node)
	writers := len(c.store.Clock())
	for range 20 {
		c.node.Crash()
		c.disk.Crash()
		c.start()
		a.world.Run(time.Second)
	}
	a.world.Heal()
	awaitCurrent(s...)
	a.await("the last start is listed", func() bool {
		return a.members.List().Find("c").Writer == c.members.Listing().Writer && c.members.Announced()
	})
	if got := len(a.store.Clock()); got != writers+1 {
		t.Errorf("the clock went from %d writers to %d", writers, got)
	}
}
