package compact

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestALargeSwarmsCutHoldsWhatEachWriterDidOnHearingOfTheBallot(t *testing.T) {
	s := newSwarm(t, 1, 80, simnet.LEO, 0)
	s.Members[0].request()
	s.AwaitThat("all hear of the ballot", time.Minute, func() bool { return s.sum(pins) == len(s.Members) })
	for _, d := range s.Members {
		d.write()
	}
	s.Members[0].After(1500*time.Millisecond, s.sync)
	s.awaitEpoch(2, time.Minute)
	for _, d := range s.Members {
		if s.snapshots[d.epoch].Cut[d.writer] != d.clock[d.writer] {
			t.Fatalf("the cut lacks the change of %s", d.Name)
		}
	}
}
