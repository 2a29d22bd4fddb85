package mesh

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// Full links stretch a lease. And a large minority can prove a round after the cut, from
// signatures made before it, and then take seconds to pass the proof round.
func TestNodesThatAreCutOffKnowItWithinThirtySecondsHoweverSlowTheLinks(t *testing.T) {
	const size = 60
	for seed := range uint64(3) {
		s := newSwarm(t, seed, size, simnet.Path{Delay: 1500 * time.Millisecond})
		s.start()
		s.Run(2*time.Minute + time.Duration(seed)*time.Second)
		if n := count(s.Members, inMajority); n != size {
			t.Fatalf("seed %d: only %d have a majority before the cut", seed, n)
		}
		var sides [2][]*simnet.Node
		for i, n := range s.Members {
			sides[i/(size/2)] = append(sides[i/(size/2)], n.Node)
		}
		s.Partition(sides[0], sides[1])
		s.Run(30 * time.Second)
		if n := count(s.Members, inMajority); n > 0 {
			t.Errorf("seed %d: %d still believe in a majority", seed, n)
		}
	}
}

func TestANodeThatHearsNobodyKnowsItWithinFifteenSeconds(t *testing.T) {
	s := newSwarm(t, 1, 12, simnet.Path{Delay: time.Second})
	s.start()
	s.Run(2 * time.Minute)
	alone := s.Members[5]
	if cutOff(alone) {
		t.Fatal("it has no majority before the cut")
	}
	s.Isolate(alone.Node)
	if s.Run(15 * time.Second); inMajority(alone) {
		t.Error("it still believes in a majority")
	}
}

// queueing is a node whose frames wait before they leave, on one link in every so many.
type queueing struct {
	*simnet.Node
	every host.Link
	wait  *time.Duration
}

func (q queueing) Send(link host.Link, f host.Frame) {
	if *q.wait == 0 || link/2%q.every != 0 {
		q.Node.Send(link, f)
	} else {
		q.After(*q.wait, func() { q.Node.Send(link, f) })
	}
}

// Word that comes by a link is dated a whole round trip back. A few such signatures made every node's proof seem too old.
func TestLongQueuesOnSomeLinksCostNobodyTheMajority(t *testing.T) {
	s, wait := newSwarm(t, 1, 120, simnet.LEO), time.Duration(0)
	stayed := s.Members[:80]
	for _, n := range stayed {
		n.host = queueing{n.Node, 2, &wait}
	}
	s.start()
	s.Run(30 * time.Second)
	for _, n := range s.Members[len(stayed):] {
		n.Crash()
	}
	without := 0
	for range 90 {
		wait = min(wait+500*time.Millisecond, 10*time.Second)
		s.Run(time.Second)
		without += len(stayed) - count(stayed, inMajority)
	}
	if without > 0 {
		t.Errorf("nodes lacked a majority for %d seconds between them", without)
	}
}
