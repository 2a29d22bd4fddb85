package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestMajorityFollowsCutsAndHeals(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newSwarm(t, seed, 5, simnet.LAN)
		s.start()
		s.Await("in a majority at start", time.Second, s.Members, inMajority)
		few, many := s.Members[:2], s.Members[2:]
		for _, cut := range []func(){
			func() { s.Split(few, many) },
			func() { s.CutOff(few...) },
			func() { s.Cut(simnet.Machines(many...), simnet.Machines(few...)) },
		} {
			s.Await("fully linked", 6*time.Second, s.Members, degreeAtLeast(4))
			s.Hold("in a majority", time.Duration(seed)*130*time.Millisecond, s.Members, inMajority)
			cut()
			s.Hold("still in a majority", 5*time.Second, many, inMajority)
			s.Hold("cut off", 30*time.Second, few, cutOff)
			s.Heal()
			s.Await("in a majority again", 1200*time.Millisecond, s.Members, inMajority)
		}
	}
}

func TestEvenSplitLeavesNoMajority(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 4, simnet.LAN)
	s.Split(s.Members[:2], s.Members[2:])
	s.Run(5 * time.Second)
	s.Hold("cut off", time.Minute, s.Members, cutOff)
	s.Heal()
	s.Await("in a majority", 1200*time.Millisecond, s.Members, inMajority)
}

func TestSignaturesDoNotAddUpOverHours(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 5, simnet.LAN)
	a, b, c := s.Members[0], s.Members[1], s.Members[2]
	s.CutOff(s.Members[2:]...)
	s.Run(time.Minute)
	a.Crash()
	s.Run(time.Minute)
	s.Heal()
	s.CutOff(s.Members[3:]...)
	s.Hold("cut off", 20*time.Second, []*testNode{b, c}, cutOff)
}

func TestMajorityHoldsWhileVotersChange(t *testing.T) {
	t.Parallel()
	for _, path := range []simnet.Path{simnet.LEO, simnet.GEO} {
		s := newSwarm(t, 1, 30, path)
		for _, n := range s.Members {
			n.adopt(1, s.voters[:1])
		}
		s.start()
		s.Await("in a majority", 20*time.Second, s.Members, inMajority)
		s.Run(30 * time.Second)
		ups, _, _ := totals(s.Members)
		for i, voters := range []int{30, 17, 30} {
			for _, n := range s.Members {
				s.After(time.Duration(s.Rand().Int64N(int64(4*time.Second))), func() { n.adopt(uint64(2+i), s.voters[:voters]) })
			}
			s.Hold("in a majority", 30*time.Second, s.Members, inMajority)
		}
		if after, _, _ := totals(s.Members); after != ups {
			t.Errorf("rollouts made %d links", (after-ups)/2)
		}
	}
}

func TestNewVotersCountBeforeTheyHaveTheEpoch(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 5, simnet.LAN)
	for _, n := range s.Members {
		n.adopt(1, s.voters[:1])
	}
	s.start()
	s.Run(5 * time.Second)
	s.Members[0].adopt(2, s.voters)
	s.Hold("in a majority", time.Minute, s.Members, inMajority)
}

// Members count before an epoch makes them voters, so the list changes within an epoch.
// A node that was away may learn in one step that one has left and another has come.
func TestMajorityHoldsWhenOneVoterReplacesAnother(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 60, simnet.LAN)
	for _, n := range s.Members {
		n.adopt(1, s.voters[:59])
	}
	s.start()
	s.Run(40 * time.Second)
	for _, n := range s.Members[:50] {
		n.adopt(1, s.voters)
	}
	for _, n := range s.Members {
		n.adopt(1, s.voters[1:])
	}
	s.Hold("in a majority", time.Minute, s.Members, inMajority)
}
