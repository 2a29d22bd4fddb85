package view

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestTheDigestLeavesOutWhatHasExpired(t *testing.T) {
	l := newLayers(t)
	digestAt := func(now int64) crdt.Digest {
		v := l.view()
		v.Now = now
		sum, err := v.Digest(t.Context())
		check(t, err)
		return sum
	}
	l.race(1, crdt.Put, false, `{"f":"a"}`, "stays")
	without := digestAt(0)

	made, err := crdt.ImportExpiring([]byte(`{"f":"b"}`), 100, clock.Dot{Writer: 2, Seq: 1}, 1000)
	check(t, err)
	var rows []byte
	for i := range made {
		rows = crdt.AppendRow(rows, "goes", &made[i])
	}
	check(t, l.changes.Apply([]crdt.Span{{Writer: 2, To: 1, Rows: string(rows)}}))
	with := digestAt(1099)
	for folds := range 3 { // none of which knows the time
		if before, after := digestAt(1099), digestAt(1100); with == without || before != with || after != without {
			t.Errorf("after %d folds the digest goes from %v to %v, and should from %v to %v", folds, before, after, with, without)
		}
		l.race(1, crdt.Put, false, `{"f":"a"}`, "stays")
		l.fold()
		// The overlay would go on naming the key until its folded rows were dropped.
		l.changes, _, err = overlay.Open(memfs.New(1), "overlay", l.snap.Manifest().Cut, overlay.Options{})
		check(t, err)
	}
}
