package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// TestScaleWriters has leaves make all the writes, each handing them to one node. Nothing is shrunk, so 20 nodes are enough.
func TestScaleWriters(t *testing.T) {
	size := scaleNodes(t)
	for _, rate := range []float64{3000, 30_000} {
		for _, writers := range []int{600, 10_000} {
			t.Run(fmt.Sprintf("%d at %.0f", writers, rate), func(t *testing.T) {
				s := newSwarm(t, 1, size, simnet.LEO, sizes{})
				s.rings(4, s.nodes)
				s.Run(time.Second)
				var leaves []*codectest.Depot
				for i := range writers {
					leaves = append(leaves, codectest.NewDepot(size+i, size+writers))
				}
				stop := s.every(rate, func() {
					i := s.Rand().IntN(writers)
					n, span := s.nodes[i%size], leaves[i].Edit(s.Elapsed().Milliseconds())
					s.written[span.Writer] = append(s.written[span.Writer], written{span, n, s.Elapsed()})
					if err := n.Take([]crdt.Span{span}); err != nil {
						t.Fatal(err)
					}
				})
				s.measure("starting", s.nodes, 20*time.Second)
				began := time.Now()
				s.measure("steady", s.nodes, 10*time.Second)
				t.Logf("each node took %.2f of a core, with the test's own work", time.Since(began).Seconds()/10/float64(size))
				cut := s.nodes[0].Clock()
				for _, n := range s.nodes {
					s.After(time.Duration(s.Rand().Int64N(int64(time.Second))), func() { n.swap(2, cut) })
				}
				s.measure("rollout", s.nodes, 10*time.Second)
				stop()
				t.Logf("all have every change %v after the last", s.await(s.nodes, time.Minute))
			})
		}
	}
}
