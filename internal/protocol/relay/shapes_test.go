package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// TestScaleShapes spreads backlogs of several shapes over full-size links, with three seeds each.
func TestScaleShapes(t *testing.T) {
	size := scaleNodes(t)
	for _, c := range []struct {
		path                simnet.Path
		depots, runs, bytes int
	}{
		{simnet.LEO, 1, 1, 10_000_000}, {simnet.LEO, 1, 20, 500_000}, {simnet.LEO, 5, 1, 4_000_000},
		{simnet.LEO, 5, 10, 400_000}, {simnet.LEO, 10, 1, 1_000_000}, {simnet.LEO, 20, 1, 100_000}, {simnet.GEO, 10, 1, 500_000},
	} {
		needed := float64(c.depots * c.runs * c.bytes)
		line := fmt.Sprintf("delay %v, %d depots, %d runs of %d kB, floor %.1f s:",
			c.path.Delay, c.depots, c.runs, c.bytes/1000, needed/float64(c.path.UplinkBytesPerSec))
		for seed := range uint64(3) {
			s := newSwarm(t, seed, size, c.path, sizes{})
			for _, n := range s.nodes {
				n.piece = pieceChanges
			}
			for _, n := range s.nodes[:c.depots] {
				for range c.runs {
					n.blob(pieceChanges, c.bytes)
				}
				n.Reset()
			}
			s.rings(4, s.nodes)
			took := s.await(s.nodes, 5*time.Minute)
			got := float64(s.sum(func(s Stats) uint64 { return s.RunBytesIn }))
			line += fmt.Sprintf(" %.1f s (%.2fx)", took.Seconds(), got/needed/float64(size-1))
		}
		t.Log(line)
	}
}
