package crdt

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

func FuzzAFieldReaderReadsAsReadEntryDoes(f *testing.F) {
	field := Entry{Incarnation: clock.Dot{Writer: 1, Seq: 300}, Path: Path("").Member("f")}
	for bits := range 64 {
		e := field
		e.Kind, e.Writer, e.Seq, e.Time, e.Tag = Value, 2, 1<<bits, -1<<(bits*7%64), uint64(bits%3)<<(bits*5%62)
		e.Value = string(make([]byte, bits*bits%140))
		for w := range clock.WriterID(bits % 4) {
			e.CausalContext = append(e.CausalContext, clock.Dot{Writer: w + 1<<60, Seq: 1 << (bits * 11 % 64)})
		}
		encoded := AppendEntry(nil, &e)
		f.Add(string(encoded))
		f.Add(string(encoded[:len(encoded)-1]))
		f.Add(string(AppendEntry(encoded, &e)))
	}
	f.Fuzz(func(t *testing.T, list string) {
		var quick fieldReader
		quick.start(field.Incarnation, field.Path)
		size := quick.read(list)
		if size == 0 || !quick.entry.WellFormed() { // tables have only entries that have been checked
			return
		}
		var want Entry
		r := wire.NewReader(list)
		ReadEntry(r, &want)
		got, sameNames := quick.entry, slices.Equal(quick.entry.CausalContext, want.CausalContext)
		if got.CausalContext = want.CausalContext; r.Err() != nil || size != len(list)-r.Len() || !sameNames || !reflect.DeepEqual(got, want) {
			t.Fatalf("%d bytes gave %+v, and ReadEntry took %d for %+v: %v", size, quick.entry, len(list)-r.Len(), want, r.Err())
		}
	})
}
