package codec

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// link makes the batches of one link that carries 75 of 600 depots, each
// writing 50 times a second.
type link struct {
	depots []*codectest.Depot
	next   []float64 // when each depot writes next, in milliseconds
	now    float64
	rand   *rand.Rand
}

func newLink(first int, scatter bool) *link {
	l := &link{next: make([]float64, 75), rand: rand.New(rand.NewPCG(uint64(first), 2))}
	for i := range l.next {
		l.depots = append(l.depots, codectest.NewDepot(first+i, 600))
		l.depots[i].Scatter = scatter
	}
	return l
}

func (l *link) batch(ms int) (spans []crdt.Span) {
	l.now += float64(ms)
	for i, d := range l.depots {
		for ; l.next[i] < l.now; l.next[i] += 20 * l.rand.ExpFloat64() {
			spans = append(spans, d.Edit(int64(l.next[i])))
		}
	}
	return spans
}

// BenchmarkLinks encodes and decodes two minutes of a node's eight links, from
// cold dictionaries. The links take turns, so that the caches see what a node's do.
func BenchmarkLinks(b *testing.B) {
	for _, c := range []struct {
		workload string
		ms       int
	}{{"freight", 20}, {"freight", 100}, {"freight", 200}, {"scatter", 200}} {
		b.Run(fmt.Sprintf("%s/%dms", c.workload, c.ms), func(b *testing.B) {
			var links [8]*link
			for i := range links {
				links[i] = newLink(75*i, c.workload == "scatter")
			}
			var batches [][]crdt.Span
			for i := range len(links) * 120_000 / c.ms {
				batches = append(batches, links[i%len(links)].batch(c.ms))
			}
			var changes, bytes, remembered int
			for b.Loop() {
				var encoders [len(links)]Encoder
				var decoders [len(links)]Decoder
				for i, spans := range batches {
					batch := must(encoders[i%len(links)].Append(nil, spans))
					changes, bytes = changes+len(must(decoders[i%len(links)].Decode(string(batch)))), bytes+len(batch)
				}
				remembered = 2 * len(links) * encoders[0].bytes
			}
			b.ReportMetric(float64(bytes)/float64(changes), "B/change")
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(changes), "ns/change")
			b.ReportMetric(float64(remembered)/1e6, "MB-remembered")
		})
	}
}
