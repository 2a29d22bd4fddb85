package leafsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// BenchmarkRuleReports has a hub write the reports of so many sites, as if all were its leaves. It counts what that costs others, and times a list of the rules.
func BenchmarkRuleReports(b *testing.B) {
	for _, sites := range []int{10, 3600} {
		b.Run(fmt.Sprint(sites), func(b *testing.B) {
			s := newSwarm(b, 1, simnet.Config{})
			s.found(2)
			hub, far := s.hubs[0], s.hubs[1]
			full, partial := s.addLeaf("full", simnet.LEO, time.Minute), s.addLeaf("partial", simnet.LEO, 0).enroll(in, in)
			for i := range sites {
				_, err := hub.r.Store().WriteSystem(roster.Leaf{Name: fmt.Sprint("site-", i)}.Introduction())
				s.must(err)
			}
			s.converge()
			received := func(during func()) (bytes [3]float64) {
				far.Received, full.Received, partial.Received = simnet.Traffic{}, simnet.Traffic{}, simnet.Traffic{}
				until := s.Elapsed() + 3*time.Minute
				during()
				s.Run(until - s.Elapsed())
				return [3]float64{float64(far.Received.Total()), float64(full.Received.Total()), float64(partial.Received.Total())}
			}
			idle, busy := received(func() {}), received(func() {
				s.must(hub.requireAtLeast(1))
				set, err := hub.r.Store().Rules()
				s.must(err)
				for i := range sites {
					mark := fmt.Sprintf("2,%016x-%d", s.rng.Uint64(), 1+s.rng.IntN(100_000))
					if hub.r.Rules().Answer(wire.AppendStrings(wire.AppendString(wire.AppendString(nil, fmt.Sprint("site-", i)), mark), set.IDs)) == nil {
						b.Fatal("a statement was not recorded")
					}
					s.Run(20 * time.Millisecond)
				}
			})
			for b.Loop() {
				if r, _ := far.schema(); len(r.WaitingFor) != sites { // their earlier writes never come
					b.Fatalf("it waits for %d sites", len(r.WaitingFor))
				}
			}
			for i, unit := range []string{"B/depot", "B/full-leaf", "B/partial-leaf"} {
				b.ReportMetric(busy[i]-idle[i], unit)
			}
		})
	}
}
