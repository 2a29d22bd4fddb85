package clock

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

func TestVectorsFormALattice(t *testing.T) {
	var all []Vector
	for n := range Seq(27) {
		all = append(all, Vector{1: n % 3, 2: n / 3 % 3, 1 << 63: n / 9})
	}
	for i, a := range all {
		for j, b := range all {
			both, rebuilt := a.Clone(), b.Clone()
			both.Merge(b)
			rebuilt.Merge(a.Beyond(b))
			for w, s := range both {
				if s != max(a[w], b[w]) || !both.Covers(Dot{w, s}) || both.Covers(Dot{w, s + 1}) {
					t.Fatalf("%v and %v merge to %v", a, b, both)
				}
			}
			if !maps.Equal(rebuilt, both) || a.Includes(b) != maps.Equal(a, both) || (len(a.Beyond(b)) == 0) != b.Includes(a) {
				t.Fatalf("%v has %v beyond %v; includes it: %t", a, a.Beyond(b), b, a.Includes(b))
			}
			if (a.Fingerprint() == b.Fingerprint()) != (i == j) {
				t.Fatalf("the fingerprints of %v and %v", a, b)
			}
		}
	}
}

func TestAWriterWithNoChangesLeavesNoTrace(t *testing.T) {
	a, b := Vector{2: 300, 3: 0, 1: 1}, Vector{1: 1, 2: 300}
	const want = "\x02" + "\x01\x00\x00\x00\x00\x00\x00\x00\x01" + "\x02\x00\x00\x00\x00\x00\x00\x00\xac\x02"
	if got := string(a.Append(nil)); got != want || a.Fingerprint() != b.Fingerprint() {
		t.Errorf("encoded as %q", got)
	}
}

func FuzzVector(f *testing.F) {
	f.Add(Vector{1: 1, 1 << 63: 1 << 63}.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		v := ReadVector(wire.NewReader(string(b)))
		r := wire.NewReader(string(v.Append(nil)))
		if again := ReadVector(r); r.Done() != nil || !maps.Equal(again, v) || !slices.IsSortedFunc(v.Dots(), Dot.Compare) {
			t.Fatalf("%v became %v", v, again)
		}
	})
}

func TestALongVectorsDotsAreInOrderHoweverItsWritersAreSpread(t *testing.T) {
	for _, step := range []WriterID{1, 1 << 51, 0x9e3779b97f4a7c15} {
		v := Vector{^WriterID(0): 1}
		for i := range WriterID(5000) {
			v[i*step] = Seq(1 + i)
		}
		dots := v.Dots()
		if len(dots) != len(v) || !slices.IsSortedFunc(dots, Dot.Compare) || !maps.Equal(ReadVector(wire.NewReader(string(AppendDots(nil, dots)))), v) {
			t.Errorf("writers that are %d apart are not listed in order, or not all", step)
		}
	}
}
