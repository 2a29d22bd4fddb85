package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestBugLongQueuesOnEveryLinkCostNobodyTheMajority(t *testing.T) {
	s, wait := newSwarm(t, 1, 120, simnet.LEO), time.Duration(0)
	for _, n := range s.Members {
		n.host = queueing{n.Node, 1, &wait}
	}
	s.start()
	s.Run(30 * time.Second)
	fewest := count(s.Members, inMajority)
	for range 90 {
		wait = min(wait+500*time.Millisecond, 6*time.Second)
		s.Run(time.Second)
		fewest = min(fewest, count(s.Members, inMajority))
	}
	if fewest < len(s.Members) {
		t.Errorf("all are in touch, and at one time only %d had a majority", fewest)
	}
}
