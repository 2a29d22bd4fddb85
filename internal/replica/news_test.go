package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/replica/plan"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestADepotThatMeetsAFellowFirstWaitsForNewsOfAnEpoch(t *testing.T) {
	s := newSwarm(t, "a", "b", "c", "d", "e", "f", "g", "h", "i")
	a, h, i := s[0], s[7], s[8]
	h.writeBacklogAlone()
	a.world.Isolate(i.node)
	a.world.Run(time.Minute)
	a.increment("k")
	a.compactNow()
	awaitCurrent(s[:7]...)

	a.world.Heal()
	a.world.Partition(simnet.Machines(s[:7]...), simnet.Machines(h, i))
	h.await("the two meet", func() bool { return h.mesh.Degree() > 0 })
	if a.world.Run(plan.NewsWithin / 2); h.relay.Stats().Scans > 0 {
		t.Error("it read its backlog for a fellow at once")
	}
	i.await("it gets the backlog, as there is no news", func() bool { return i.store.Seq(h.sync.self) == h.store.Seq(h.sync.self) })
}
