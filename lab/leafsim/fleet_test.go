package leafsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// BenchmarkFleet has six full nodes take in 3,000 small writes a second between them, as if from so many leaves. One real leaf has every key.
func BenchmarkFleet(b *testing.B) {
	const hubs, writesPerSec, seconds = 6, 3000, 60
	for _, sites := range []int{600, 10_000} {
		b.Run(fmt.Sprint(sites), func(b *testing.B) {
			s := newSwarm(b, 1, simnet.Config{})
			s.found(hubs)
			ship := s.addLeaf("ship", simnet.LEO, time.Minute)
			s.converge()
			last := make([]clock.Dot, sites)
			for i := range last {
				last[i].Writer = clock.WriterID(s.rng.Uint64() | 1)
			}
			play := func() {
				for range 10 * seconds {
					var spans [hubs][]crdt.Span
					for range writesPerSec / 10 {
						site := s.rng.IntN(sites)
						last[site].Seq++
						spans[site%hubs] = append(spans[site%hubs], s.reading(site, last[site]))
					}
					for i, hub := range s.hubs {
						s.must(hub.r.Feed(spans[i]))
					}
					s.Run(100 * time.Millisecond)
				}
			}
			play()
			hub := s.hubs[hubs-1]
			hub.Received, ship.Received = simnet.Traffic{}, simnet.Traffic{}
			for b.Loop() {
				play()
			}
			writes := float64(b.N * seconds * writesPerSec)
			b.ReportMetric(b.Elapsed().Seconds()*1e6/writes/(hubs+1), "µs/write/node")
			b.ReportMetric(float64(hub.Received.Total())/writes, "B/write/hub")
			b.ReportMetric(float64(ship.Received.Total())/writes, "B/write/leaf")
			b.ReportMetric(s.await("the hubs converge", time.Minute, func() bool { return hub.status().Clock == s.hubs[0].status().Clock }).Seconds(), "s-to-drain")
			s.compact()
			_, manifest := hub.r.Store().Epoch()
			b.ReportMetric(float64(len(manifest.Encode())), "B/manifest")
			s.converge()
		})
	}
}

// reading is a change that creates one small document.
func (s *swarm) reading(site int, change clock.Dot) crdt.Span {
	entries, err := crdt.Import(fmt.Appendf(nil, `{"c":%d}`, s.rng.IntN(100)), change, s.Now().UnixMilli())
	s.must(err)
	var rows []byte
	for i := range entries {
		rows = crdt.AppendRow(rows, fmt.Sprintf("site/%05d/%06d", site, change.Seq), &entries[i])
	}
	return crdt.Span{Writer: change.Writer, From: change.Seq - 1, To: change.Seq, Rows: string(rows)}
}
