package leafsim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestARestoredOnlyDepotGetsItsLaterEpochsFromALeaf(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	only, ship := s.hubs[0], s.addLeaf("ship", simnet.LEO, 0)
	s.converge()
	only.stop(false)
	old := only.disk.Clone()
	only.start()
	for _, key := range []string{"first", "second"} {
		only.write(api.Put, key, `{}`)
		s.converge()
		s.compact()
	}
	only.write(api.Put, "third", `{}`)
	s.converge()
	latest := ship.status().Epoch

	s.Isolate(ship.Node)
	only.stop(true)
	only.disk, only.origin = old, catchup.Copied
	only.start()
	for range 600 {
		if s.Run(100 * time.Millisecond); !only.status().Stale {
			s.fatalf("it says fresh before it has heard from its leaf")
		}
	}
	if !only.hasAlarm(api.AlarmSoleVoterAlone) {
		s.fatalf("the alarms are %q", only.status().Alarms)
	}
	s.Heal()
	s.await("it is fresh", 5*time.Minute, func() bool { return !only.status().Stale })
	if only.status().Epoch != latest {
		s.fatalf("it is fresh on epoch %d", only.status().Epoch.Number)
	}
	s.awaitKey(only, "third", 5*time.Minute)
	s.must(only.r.Front().Vouch(ctx, only.Name))
	s.compact()
	s.converge()
}
