package leafsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// In a large return every hub is stale until it has the backlogs, and the next would be no better.
func TestALeafStaysForAMinuteWithAnUpstreamThatIsTakingInABacklog(t *testing.T) {
	s, ship := withShip(t, 0)
	returner, upstream := s.hubs[2], func() string { return ship.status().Leaf.Upstream }
	s.Isolate(returner.Node)
	for i := range 5000 {
		returner.write(api.Put, fmt.Sprint("backlog/", i), fmt.Sprintf(`{"v":%q}`, s.noise(400)))
	}
	s.await("the hubs notice", time.Minute, func() bool { return returner.status().State == api.StateOffline })
	s.hubs[1].Path.UplinkBytesPerSec = 15_000
	s.Heal()
	s.Partition(simnet.Machines(s.hubs[0]), simnet.Machines(returner))
	s.await("the upstream is stale", time.Minute, func() bool { return s.hubs[0].status().State == api.StateRejoining })
	ship.write(api.Put, "up", `{}`)
	after := s.await("its write is passed on", 30*time.Second, func() bool { return s.hubs[1].has("up") })
	if after += s.await("the leaf moves", 65*time.Second-after, func() bool { return upstream() != s.hubs[0].Name }); after < 55*time.Second {
		t.Errorf("it left after %v", after)
	}
}

// Every site has written one of the leaf's keys in this epoch, so its position takes longer to send than it would wait for an answer.
func TestAThinLeafHandsInAheadOfALongPosition(t *testing.T) {
	const sites = 2000
	s, ship := withPartialShip(t, 0, []string{"in/", "site/"}, in)
	var spans []crdt.Span
	for site := range sites {
		spans = append(spans, s.reading(site, clock.Dot{Writer: clock.WriterID(s.rng.Uint64() | 1), Seq: 1}))
	}
	s.must(s.hubs[0].r.Feed(spans))
	s.converge()
	s.Isolate(ship.Node)
	s.await("the leaf notices", time.Minute, func() bool { return ship.status().State == api.StateOffline })
	ship.write(api.Put, "in/mark", "{}")
	ship.Path = simnet.Path{UplinkBytesPerSec: 1000, DownlinkBytesPerSec: 8000, Delay: 300 * time.Millisecond}
	s.Heal()
	s.await("its write is ashore", 10*time.Second, func() bool { return s.hubs[0].has("in/mark") })
	s.await("it is current", time.Minute, func() bool { return ship.status().State == api.StateCurrent })
}
