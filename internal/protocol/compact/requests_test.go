package compact

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestARequestOutlastsVotersThatFetchSlowly(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LEO, 0)
	for _, d := range s.Members[1:] {
		d.inexact, d.fetchSteps = true, 300
	}
	a := s.Members[0].request()
	s.AwaitThat("an answer", 10*time.Minute, func() bool {
		if !allSay(s.Members) {
			t.Fatalf("a depot says %q", s.Members[0].compact.Status().Stall)
		}
		return a.given()
	})
	if a.err != nil {
		t.Error(a.err)
	}
}

// ledElsewhere is a homecoming's call that has outlived its ballot.
type ledElsewhere struct{ noSharing }

func (ledElsewhere) Led() bool { return true }

func TestARequestOutlastsACallThatKeepsItsBallotFromOpening(t *testing.T) {
	s := newSwarm(t, 1, 3, simnet.LAN, 0)
	s.Run(time.Minute)
	d := s.Members[0]
	d.compact.cfg.Sharing = ledElsewhere{}
	a := d.request()
	s.Run(10 * time.Second)
	d.compact.cfg.Sharing = noSharing{}
	if s.AwaitThat("an answer", 10*time.Second, a.given); a.err != nil {
		t.Error(a.err)
	}
}

func TestARequestIsAnsweredAtADepotCutOffBetweenADecisionAndItsSnapshot(t *testing.T) {
	for inTouch, want := range map[bool]error{false: ErrNoQuorum, true: ErrBusy} {
		s := newSwarm(t, 1, 3, simnet.LAN, 0)
		slow := s.Members[2]
		slow.inexact, slow.fetchSteps = true, 300
		s.Members[0].request()
		s.AwaitThat("the decision", time.Minute, slow.compact.decided)
		s.Split(s.Members[:2], s.Members[2:])
		slow.compact.SetInTouch(inTouch)
		a := slow.request()
		if s.AwaitThat("an answer", 55*time.Second, a.given); !errors.Is(a.err, want) || slow.epoch.Number != 1 {
			t.Errorf("on epoch %s, the answer is %v", slow.epoch, a.err)
		}
	}
}
