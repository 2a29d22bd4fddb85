package inplace_test

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// BenchmarkBacklog measures the run of one depot of 600 that was cut off for three hours.
func BenchmarkBacklog(b *testing.B) {
	outage := codectest.NewOutage("freight", 600, 10)
	outage.Play(3, true)
	span := outage.Run()
	var keys codectest.Keys
	for r := wire.NewReader(span.Rows); r.Len() > 0; {
		keys = append(keys, crdt.ReadRow(r, new(crdt.Entry)))
	}
	keys = slices.Compact(keys)
	writers := keys.Writers()
	packed, _ := inplace.Pack(span, keys)
	run, err := inplace.Open(packed)
	if err != nil {
		b.Fatal(err)
	}
	size, _ := run.Check(packed, writers, 1<<30)
	measure := func(name string, work func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if work(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*size.Rows), "ns/row")
		})
	}
	measure("pack", func() { inplace.Pack(span, keys) })
	measure("open", func() { _, err = inplace.Open(packed) })
	measure("check", func() { _, err = run.Check(packed, writers, 1<<30) })
	places, source := run.AppendPlaces(nil, packed), inplace.Source(inplace.Packed(packed))
	measure("read", func() {
		reader, decoder := run.Reader(), inplace.Decoder{Writers: writers}
		var entries []crdt.Entry
		for _, place := range places {
			entries, err = reader.Append(entries[:0], int(place), source, &decoder)
		}
	})
}
