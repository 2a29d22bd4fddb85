package relay

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// The uplinks are full, so a node may be promised a run anew before it has told others that it lost it.
func TestARunDoesNotGoRoundOnceItsHolderHasGone(t *testing.T) {
	t.Parallel()
	runBytesIn := func(s Stats) uint64 { return s.RunBytesIn }
	for seed := range uint64(12) {
		s := newSwarm(t, seed, 24, []simnet.Path{simnet.LEO, simnet.GEO}[seed%2], sizes{})
		s.seed(s.nodes[:12], 1_000_000, false)
		s.rings(3, s.nodes)
		s.RunUntil(func() bool { return s.sum(runBytesIn) > 5_000_000+seed*300_000 }, time.Minute)
		for _, n := range s.nodes[:8] {
			n.Kill()
		}
		s.Run(time.Minute)
		before := s.sum(runBytesIn)
		if s.Run(10 * time.Second); s.sum(runBytesIn) > before {
			t.Errorf("seed %d: %d more bytes of runs came", seed, s.sum(runBytesIn)-before)
		}
		for _, n := range s.nodes[8:] {
			if n.backfills() > 0 {
				t.Errorf("seed %d: %s is still fetching", seed, n.Name)
			}
		}
	}
}
