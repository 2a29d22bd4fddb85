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
		s.await("in a majority at start", time.Second, s.nodes, inMajority)
		few, many := s.nodes[:2], s.nodes[2:]
		for _, cut := range []func(){
			func() { s.Partition(hosts(few), hosts(many)) },
			func() { s.Isolate(hosts(few)...) },
			func() { s.Cut(hosts(many), hosts(few)) },
		} {
			s.await("fully linked", 6*time.Second, s.nodes, degreeAtLeast(4))
			s.hold("in a majority", time.Duration(seed)*130*time.Millisecond, s.nodes, inMajority)
			cut()
			s.hold("still in a majority", 5*time.Second, many, inMajority)
			s.hold("cut off", 30*time.Second, few, cutOff)
			s.Heal()
			s.await("in a majority again", 1200*time.Millisecond, s.nodes, inMajority)
		}
	}
}

func TestEvenSplitLeavesNoMajority(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 4, simnet.LAN)
	s.Partition(hosts(s.nodes[:2]), hosts(s.nodes[2:]))
	s.Run(5 * time.Second)
	s.hold("cut off", time.Minute, s.nodes, cutOff)
	s.Heal()
	s.await("in a majority", 1200*time.Millisecond, s.nodes, inMajority)
}

func TestSignaturesDoNotAddUpOverHours(t *testing.T) {
	t.Parallel()
	s := settledSwarm(t, 1, 5, simnet.LAN)
	a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
	s.Isolate(hosts(s.nodes[2:])...)
	s.Run(time.Minute)
	a.Crash()
	s.Run(time.Minute)
	s.Heal()
	s.Isolate(hosts(s.nodes[3:])...)
	s.hold("cut off", 20*time.Second, []*testNode{b, c}, cutOff)
}

func TestMajorityHoldsWhileVotersChange(t *testing.T) {
	t.Parallel()
	for _, path := range []simnet.Path{simnet.LEO, simnet.GEO} {
		s := newSwarm(t, 1, 30, path)
		for _, n := range s.nodes {
			n.adopt(1, s.voters[:1])
		}
		s.start()
		s.await("in a majority", 20*time.Second, s.nodes, inMajority)
		s.Run(30 * time.Second)
		ups, _, _ := totals(s.nodes)
		for i, voters := range []int{30, 17, 30} {
			for _, n := range s.nodes {
				s.After(time.Duration(s.Rand().Int64N(int64(4*time.Second))), func() { n.adopt(uint64(2+i), s.voters[:voters]) })
			}
			s.hold("in a majority", 30*time.Second, s.nodes, inMajority)
		}
		if after, _, _ := totals(s.nodes); after != ups {
			t.Errorf("rollouts made %d links", (after-ups)/2)
		}
	}
}

func TestNewVotersCountBeforeTheyHaveTheEpoch(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 5, simnet.LAN)
	for _, n := range s.nodes {
		n.adopt(1, s.voters[:1])
	}
	s.start()
	s.Run(5 * time.Second)
	s.nodes[0].adopt(2, s.voters)
	s.hold("in a majority", time.Minute, s.nodes, inMajority)
}

// Members count before an epoch makes them voters, so the list changes within an epoch.
// A node that was away may learn in one step that one has left and another has come.
func TestMajorityHoldsWhenOneVoterReplacesAnother(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 60, simnet.LAN)
	for _, n := range s.nodes {
		n.adopt(1, s.voters[:59])
	}
	s.start()
	s.Run(40 * time.Second)
	for _, n := range s.nodes[:50] {
		n.adopt(1, s.voters)
	}
	for _, n := range s.nodes {
		n.adopt(1, s.voters[1:])
	}
	s.hold("in a majority", time.Minute, s.nodes, inMajority)
}
