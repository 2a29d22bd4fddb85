package crdt

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Each of some nested paths has nothing, an object, a value or a counter, before the fold and in its changes.
func TestTheShortCutAgreesOnEveryShapeOfDocument(t *testing.T) {
	incarnation := clock.Dot{Writer: 1, Seq: 1}
	paths := []Path{"\x00a", "\x00a\x00x", "\x00a\x00x\x00p", "\x00a\x00y"}
	forms := []Entry{{}, {Kind: Object}, {Kind: Value, Value: "7"}, {Kind: Shard, Tag: 1, Value: string(AppendShard(nil, 1, 2))}}
	at := &Folding{Parent: clock.Vector{1: 1}, Cut: clock.Vector{1: 1, 2: 1}}
	for shape := range 2 << (4 * len(paths)) {
		old, changes := []Entry{{Incarnation: incarnation, Kind: Create, Writer: 1, Seq: 1}}, []Entry(nil)
		for i, path := range paths {
			was, edit := forms[shape>>(4*i+1)&3], forms[shape>>(4*i+3)&3]
			was.Incarnation, was.Path, was.Writer, was.Seq, was.Time = incarnation, path, 1, 1, 5
			edit.Incarnation, edit.Path, edit.Writer, edit.Seq, edit.Time = incarnation, path, 2, 1, int64(shape&1*10)
			if was.Kind != Create {
				old = append(old, was)
			}
			if edit.Kind != Create {
				changes = append(changes, edit)
			}
		}
		compareWays(t, "k", old, changes, at)
	}
}
