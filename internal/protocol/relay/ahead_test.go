package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestRunsAreReadyAtTheSwapAndNoneCrossesBefore(t *testing.T) {
	t.Parallel()
	const roundTrip = time.Second
	s := newSwarm(t, 1, 3, simnet.Path{Delay: roundTrip / 2}, sizes{})
	back, stayed := s.nodes[0], s.nodes[1:]
	s.seed(stayed, 20_000, true)
	s.seed(s.nodes[:1], 20_000, false)
	for _, n := range stayed {
		n.swap(2, nil)
		back.join(n)
	}
	s.Run(5 * roundTrip)
	back.ExpectSwap(epochOf(2), clock.Vector{}, time.Hour, roundTrip)
	if s.Run(5 * roundTrip); s.sum(scans) > 0 {
		t.Error("runs were packed an hour ahead")
	}
	back.ExpectSwap(epochOf(2), clock.Vector{}, roundTrip, roundTrip)
	if s.Run(3 * roundTrip); s.sum(func(s Stats) uint64 { return s.RunBytesIn + s.SpanBytesIn }) > 0 {
		t.Error("changes crossed between epochs")
	}
	back.swap(2, nil)
	s.await(s.nodes, 2*roundTrip)
	if packed := s.sum(func(s Stats) uint64 { return s.RunsPacked }); packed != 3 {
		t.Errorf("%d runs were packed, for three writers", packed)
	}
}
