package crdt

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// BenchmarkResolveContended has a field that each of 600 writers has written
// often, so that every value names about half of the others.
func BenchmarkResolveContended(b *testing.B) {
	const writers = 600
	life := clock.Dot{Writer: 1, Seq: 1}
	entries, err := Create([]byte(`{}`), life, 0)
	if err != nil {
		b.Fatal(err)
	}
	for w := range clock.WriterID(writers) {
		e := Entry{Life: life, Path: Path("").Member("slot"), Kind: Value, Writer: w + 2, Seq: 9, Value: "1"}
		for other := w % 2; other < writers; other += 2 {
			e.Marks = append(e.Marks, clock.Dot{Writer: other + 2, Seq: 8})
		}
		entries = append(entries, e)
	}
	for b.Loop() {
		Resolve(entries, clock.Vector{1: 1})
	}
}
