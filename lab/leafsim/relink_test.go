package leafsim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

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
