package overlay

import (
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// flushOne makes a table of some spans.
func flushOne(t *testing.T, o *Overlay, spans ...crdt.Span) {
	t.Helper()
	must(t, o.Apply(spans))
	o.Freeze(o.freezes + 1)
	_, err := o.Flush(t.Context())
	must(t, err)
}

func TestAStartSearchesOnlyTheBlocksThatMayMatch(t *testing.T) {
	fs := memfs.New(1)
	o, _, err := Open(fs, "overlay", nil, tiny)
	must(t, err)
	e := crdt.Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Kind: crdt.Expiry, Writer: 1, Seq: 2, Value: string(wire.AppendVarint(nil, 1000))}
	lease := crdt.Span{Writer: 1, From: 1, To: 2, Rows: string(crdt.AppendRow(nil, "lease", &e))}
	wholeBlock := strings.Repeat("1", longBytes)
	flushOne(t, o, set(1, 1, wholeBlock, "before", "past"), lease)
	flushOne(t, o, set(1, 3, "1", "lasting"))
	e = crdt.Entry{Incarnation: e.Incarnation, Kind: crdt.End, Writer: 1, Seq: 4}
	flushOne(t, o, crdt.Span{Writer: 1, From: 3, To: 4, Rows: string(crdt.AppendRow(nil, "deleted", &e))})
	o.Close()

	o, _, err = Open(fs, "overlay", nil, tiny)
	must(t, err)
	defer o.Close()
	v := o.View()
	defer v.Close()
	for want, docs := range map[string]iter.Seq2[crdt.Doc, error]{"lease": v.Expiring(t.Context()), "deleted": v.LifeEvents(t.Context())} {
		var searched []string
		for doc, err := range docs {
			must(t, err)
			searched = append(searched, doc.Key)
		}
		if !slices.Equal(searched, []string{want}) {
			t.Errorf("it searched %q for %q", searched, want)
		}
	}
}

func TestABlockOfThePreviousReleaseIsSearched(t *testing.T) {
	old := table{tableIndex: tableIndex{encoded: "\x00\x00", blocks: []blockRef{{prints: textRef{0, 2}}}}}
	if old.lacks(0, deadlines) || old.lacks(0, lifeEvents) {
		t.Error("its last print was taken for its rarities")
	}
}
