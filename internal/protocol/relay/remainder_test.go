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
