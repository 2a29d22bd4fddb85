package leafsim

import (
	"math"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAReturningLeafSaysHowLongItHasLeft(t *testing.T) {
	t.Parallel()
	for _, isFolded := range []bool{true, false} {
		s := found(t, 1)
		ship := s.addLeaf("ship", simnet.LEO, 0)
		if isFolded {
			ship.share = share.Share{Read: share.PrefixesOf("a/")}
		}
		s.converge()
		s.Isolate(ship.Node)
		s.Run(time.Minute)
		if s.hubs[0].churn(4000, 1<<30, 1000); isFolded {
			s.compact()
		}
		ship.Path.DownlinkBytesPerSec = 50_000
		s.Heal()
		s.await("it fetches", time.Minute, func() bool { r := ship.status().Rejoin; return r != nil && r.Bytes > 0 })
		s.Run(15 * time.Second)
		said := *ship.status().Rejoin
		took := s.await("it is current", 5*time.Minute, func() bool { return ship.status().State == api.StateCurrent }).Seconds()
		if t.Logf("it said %+v, and took %.0f s", said, took); said.Phase != "fetching" || took < 30 || math.Abs(said.SecondsLeft-took) > took/4 {
			t.Fail()
		}
	}
}
