package live

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/codec/stream"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// BenchmarkLinks encodes and decodes a minute of a node's eight links, which start with nothing remembered, in this
// format and in that of protocol 11. The links take turns, so that the caches see what a node's do.
func BenchmarkLinks(b *testing.B) {
	const links = 8
	for _, c := range []struct {
		workload string
		habits   codectest.Habits
		ms       int
	}{
		{"plain", codectest.Habits{}, 200},
		{"freight", codectest.Habits{RandomKeys: true, Rivals: true}, 20},
		{"freight", codectest.Habits{RandomKeys: true, Rivals: true}, 200},
		{"scatter", codectest.Habits{RandomKeys: true, Scatter: true}, 200},
	} {
		for _, protocol := range []int{11, 12} {
			b.Run(fmt.Sprintf("%s/%dms/%d", c.workload, c.ms, protocol), func(b *testing.B) {
				batches := make([][]crdt.Span, links*60_000/c.ms)
				for link := range links {
					for i, source := link, codectest.NewLink(75*link, c.habits); i < len(batches); i += links {
						batches[i] = source.Batch(c.ms)
					}
				}
				var changes, bytes float64
				var encoding time.Duration
				for b.Loop() {
					var encode [links]func([]byte, []crdt.Span) ([]byte, error)
					var decode [links]func(string) ([]crdt.Span, error)
					for i := range links {
						if encode[i], decode[i] = new(Encoder).Append, new(Decoder).Decode; protocol == 11 {
							encode[i], decode[i] = new(stream.Encoder).Append, new(stream.Decoder).Decode
						}
					}
					for i, spans := range batches {
						began := time.Now()
						batch, _ := encode[i%links](nil, spans)
						encoding += time.Since(began)
						if _, err := decode[i%links](string(batch)); err != nil {
							b.Fatal(err)
						}
						changes, bytes = changes+float64(len(spans)), bytes+float64(len(batch))
					}
				}
				b.ReportMetric(bytes/changes, "B/change")
				b.ReportMetric(float64(encoding)/changes, "ns/encode")
				b.ReportMetric(float64(b.Elapsed()-encoding)/changes, "ns/decode")
			})
		}
	}
}
