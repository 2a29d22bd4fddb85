package mesh

import (
	"testing"
	"time"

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
