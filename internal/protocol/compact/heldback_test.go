package compact

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestABallotWhoseCutIsLeavingIsOutbidOnlyAfterAHealthyWait(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.GEO, 0)
	owner, rival := s.Members[0], s.Members[1]
	owner.uplinkBusy = true
	owner.request()
	s.AwaitThat("it keeps a draft back", time.Minute, func() bool { return owner.compact.heldBack != nil })
	ballot := owner.compact.seen.Ballot
	rival.request()
	s.Run(owner.compact.leavingTime() + owner.compact.ballotTimeout() - progressEvery)
	if now := rival.compact.seen.Ballot; now != ballot {
		t.Errorf("%v has outbid %v", now, ballot)
	}
	s.awaitEpoch(2, 15*time.Second)
}
