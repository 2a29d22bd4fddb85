package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestStragglersDoNotWaitForEachOtherOnceTheRestHaveRefused(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, 3, simnet.LEO, sizes{})
	ahead, stragglers := s.nodes[0], s.nodes[1:]
	ahead.write()
	cut := ahead.Clock()
	ahead.swap(2, cut) // and keeps no parent
	stragglers[0].join(stragglers[1])
	for _, n := range stragglers {
		n.join(ahead)
		n.SetStraggling(true)
	}
	s.Run(time.Second)
	for _, n := range stragglers {
		if !n.SeekRemainder(epochOf(2), cut) {
			t.Fatal("it gave up before it had asked")
		}
	}
	s.Run(3 * askRemainderEvery)
	for _, n := range stragglers {
		if n.SeekRemainder(epochOf(2), cut) {
			t.Error("it still hopes for the remainder")
		}
	}
}

func TestAStragglerDoesNotWaitLongToSpareItselfASmallDifference(t *testing.T) {
	t.Parallel()
	for bytes, fetches := range map[int]bool{chokingBytes: true, 10 * chokingBytes: false} {
		s := newSwarm(t, 1, 2, simnet.LEO, sizes{})
		straggler := s.nodes[0]
		s.nodes[1].write()
		straggler.SetStraggling(true)
		straggler.SeekRemainder(epochOf(2), s.nodes[1].Clock())
		straggler.in.remainder.differenceBytes = bytes
		if s.Run(time.Second); straggler.DifferenceIsSmaller() {
			t.Errorf("for a difference of %d bytes it gave up at once", bytes)
		}
		if s.Run(smallDifferencePatience); straggler.DifferenceIsSmaller() != fetches {
			t.Errorf("for a difference of %d bytes, fetching should be %t", bytes, fetches)
		}
	}
}
