package crdt

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// BenchmarkResolveClaimed reads a set that was built by conditional patches, each
// of which is a life for as long as its member stays.
func BenchmarkResolveClaimed(b *testing.B) {
	var entries []Entry
	cut := clock.Vector{}
	for i := range 2000 {
		edit, err := ParseEdit(Patch, fmt.Appendf(nil, `{"member-%d":true}`, i))
		if err != nil {
			b.Fatal(err)
		}
		edit.Claim = true
		made, err := Resolve(entries, cut).Write(edit, Author{Dot: clock.Dot{Writer: 1, Seq: cut[1] + 1}})
		if err != nil {
			b.Fatal(err)
		}
		cut[1]++
		entries = Fold(Join(nil, entries, made), cut, nil)
	}
	var s State
	for b.Loop() {
		s.Resolve(entries, cut)
	}
}
