package view

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRecentAgreesWithReadingAfresh(t *testing.T) {
	ctx, disk, dice := t.Context(), memfs.New(1), rand.New(rand.NewPCG(1, 2))
	shelf, err := snapshot.OpenShelf(disk, "snapshots", snapshot.Options{})
	check(t, err)
	snap, err := shelf.Import(ctx, epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, epoch.Plan{})
	check(t, err)
	changes, _, err := overlay.Open(disk, "overlay", nil, overlay.Options{ChainRows: 4})
	check(t, err)

	var recent Recent
	for i := range 5000 {
		v := &View{Snapshot: snap.Retain(), Overlay: changes.View(), Names: new(Names)}
		key := fmt.Sprint(dice.IntN(5))
		entries, err := v.Entries(key)
		check(t, err)
		if dice.IntN(2) == 0 { // so that it has anything from none to many changes to catch up with
			got, _, err := recent.Entries(v, key)
			check(t, err)
			if len(got)+len(entries) > 0 && !reflect.DeepEqual(got, entries) {
				t.Fatalf("step %d, key %s: remembered\n%v\nbut the view has\n%v", i, key, got, entries)
			}
		}

		switch dice.IntN(200) {
		case 0:
			changes.Freeze(uint64(i))
			_, err = changes.Flush(ctx)
		case 1:
			cut := v.Overlay.Clock()
			docs, err := v.Overlay.Upto(ctx, cut)
			check(t, err)
			snap, err = shelf.Fold(ctx, snap, docs, nil, epoch.Plan{Cut: cut})
			check(t, err)
			changes.Advance(cut)
		case 2:
			err = changes.Truncate()
		default:
			w := clock.WriterID(1 + dice.IntN(3))
			by := crdt.Author{Dot: clock.Dot{Writer: w, Seq: v.Overlay.Seq(w) + 1}, Time: int64(i)}
			edit, _ := crdt.ParseEdit(crdt.Patch, fmt.Appendf(nil, `{"f%d":"%030d"}`, dice.IntN(3), i))
			made, _ := crdt.NewChange(false).Edit("", crdt.Resolve(entries, v), edit, by)
			var rows []byte
			for i := range made {
				rows = crdt.AppendRow(rows, key, &made[i])
			}
			err = changes.Apply([]crdt.Span{{Writer: w, From: by.Seq - 1, To: by.Seq, Rows: string(rows)}})
		}
		check(t, err)
		v.Close()
	}
}

func TestAFullCacheAdmitsADocumentTheSoonerTheSlowerItIsToRead(t *testing.T) {
	for entries, want := range map[int]int{30: 10, 3 * entriesPerTurn: 40, slowEntries: 160} {
		full, admitted := Recent{bytes: defaultRecentBytes}, 0
		for range 160 {
			if full.admits("key", entries) {
				admitted++
			}
		}
		if admitted != want {
			t.Errorf("of 160 documents with %d entries, %d were admitted, and not %d", entries, admitted, want)
		}
	}
}
