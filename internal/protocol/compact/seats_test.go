package compact

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestSeatsThatNoMajorityClearsAreNeverProposed(t *testing.T) {
	for objectors, wantVoters := range []int{6, 6, 6, 5, 5} {
		s := newSwarm(t, 1, 5, simnet.LEO, 0)
		for i, d := range s.Members {
			d.newcomer, d.objects = "newcomer", i >= len(s.Members)-objectors
		}
		a := s.Members[0].request()
		s.AwaitThat("an answer", time.Minute, a.given)
		if voters := s.snapshots[a.id].Voters; a.err != nil || len(voters) != wantVoters {
			t.Errorf("with %d objectors the voters are %v: %v", objectors, voters, a.err)
		}
	}
}

// This leans on the swarm's own check that no epoch has two successors.
func TestReviewsAndInquiriesUnderFaults(t *testing.T) {
	for seed := range uint64(scale(40, 5000)) {
		s := newSwarm(t, seed, 3+int(seed%3), simnet.LEO, 3*time.Second)
		s.slowFolds(0, time.Second)
		for range 60 {
			d := s.Members[s.Rand().IntN(len(s.Members))]
			switch fault := s.Rand().IntN(10); {
			case !d.Running() || fault == 0:
				d.restart()
			case fault == 1:
				d.powerOff()
			case fault == 2:
				s.Cut(simnet.Machines(d), s.Nodes())
			case fault < 5:
				d.newcomer, d.objects = []string{"", "x", "y"}[s.Rand().IntN(3)], s.Rand().IntN(2) == 0
			case fault == 5:
				d.compact.Inquire(d.Now())
			case fault < 9:
				s.Heal()
				s.sync()
			default:
				d.write()
				d.request()
			}
			s.Run(time.Duration(s.Rand().IntN(3000)) * time.Millisecond)
		}
		s.Heal()
		s.sync()
		for _, d := range s.Members {
			if d.newcomer = ""; !d.Running() {
				d.restart()
			}
		}
		// A newcomer that was seated never votes, so the others must count as sure.
		for _, d := range s.Members {
			d.compact.SetTrust(Vouched)
			d.objects = false
		}
		s.awaitEpoch(uint64(len(s.chain)+2), 90*time.Second)
	}
}

// An older program that took the ballot over would know nothing of the objection.
func TestAnOwnerDraftsAfreshBeforeItsDisputedBallotStalls(t *testing.T) {
	s := newSwarm(t, 1, 5, simnet.LEO, 0)
	owner := s.Members[0]
	for _, d := range s.Members {
		d.newcomer, d.objects = "newcomer", d != owner
	}
	a := owner.request()
	s.AwaitThat("an answer", time.Minute, func() bool {
		if ballot := owner.compact.seen.Ballot; ballot.Round > 0 && ballot.Writer != owner.compact.cfg.Writer {
			t.Fatalf("another node has opened ballot %v", ballot)
		}
		return a.given()
	})
}
