package view

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// layers is a snapshot and an overlay that tests write to.
type layers struct {
	t       *testing.T
	shelf   *snapshot.Shelf
	snap    *snapshot.Snapshot
	changes *overlay.Overlay
}

func newLayers(t *testing.T) *layers {
	l, disk := &layers{t: t}, memfs.New(1)
	var err error
	l.shelf, err = snapshot.OpenShelf(disk, "snapshots", snapshot.Options{})
	check(t, err)
	l.snap, err = l.shelf.Import(t.Context(), epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, epoch.Plan{})
	check(t, err)
	l.changes, _, err = overlay.Open(disk, "overlay", nil, overlay.Options{})
	check(t, err)
	return l
}

func (l *layers) unjudged() *View {
	return &View{Snapshot: l.snap.Retain(), Overlay: l.changes.View(), Names: new(Names), Recent: new(Recent)}
}

func (l *layers) view() *View {
	v, err := new(Judge).View(func() (*View, error) { return l.unjudged(), nil })
	check(l.t, err)
	l.t.Cleanup(v.Close)
	return v
}

func (l *layers) fold() {
	v := l.view()
	cut := v.Overlay.Clock()
	docs, err := v.Overlay.Upto(l.t.Context(), cut)
	check(l.t, err)
	txns, err := v.Overlay.UptoFrom(l.t.Context(), cut, crdt.TxnPrefix)
	check(l.t, err)
	l.snap, err = l.shelf.Fold(l.t.Context(), l.snap, docs, txns, epoch.Plan{Cut: cut})
	check(l.t, err)
	l.changes.Advance(cut)
}

// race has several writers make the same edit, none having seen the others. The last
// one wins. Equal values are no conflict, so the others' plain values differ a little.
func (l *layers) race(writers clock.WriterID, op crdt.Op, claim bool, body string, keys ...string) {
	verdicts := l.view().verdicts // a new judge reads the overlay, and no write here bears on a later key
	for _, key := range keys {
		v := l.unjudged()
		v.verdicts = verdicts
		l.t.Cleanup(v.Close)
		entries, err := v.Entries(key)
		check(l.t, err)
		for w := clock.WriterID(1); w <= writers; w++ {
			by := crdt.Author{Dot: clock.Dot{Writer: w, Seq: v.Overlay.Seq(w) + 1}, Time: 1}
			own := body
			if w < writers && !claim {
				own = strings.Replace(body, `"f":"`, fmt.Sprintf(`"f":"%d`, w), 1)
			}
			edit, err := crdt.ParseEdit(op, []byte(own))
			check(l.t, err)
			edit.Claim = claim
			change := crdt.NewChange(claim)
			made, err := change.Edit(key, crdt.Resolve(entries, v), edit, by)
			check(l.t, err)
			var rows []byte
			for _, doc := range append(change.Finish(), crdt.Doc{Key: key, Entries: made}) {
				for i := range doc.Entries {
					rows = crdt.AppendRow(rows, doc.Key, &doc.Entries[i])
				}
			}
			check(l.t, l.changes.Apply([]crdt.Span{{Writer: w, From: by.Seq - 1, To: by.Seq, Rows: string(rows)}}))
		}
	}
}

// wantPages follows a list from after at several limits. Only the last page may
// be short, and none but the first may be empty.
func wantPages(t *testing.T, want []string, after string, list func(after string, limit int) ([]string, *string)) {
	t.Helper()
	for limit := 1; limit <= len(want)+1; limit++ {
		var got []string
		for next := &after; next != nil; {
			var page []string
			if page, next = list(*next, limit); len(page) > limit || next != nil && len(page) < limit || len(page) == 0 && len(got) > 0 {
				t.Fatalf("limit %d: after %q came the page %q", limit, got, page)
			}
			got = append(got, page...)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("limit %d, after %q: got %q, want %q", limit, after, got, want)
		}
	}
}

func TestPagesAtEveryEdge(t *testing.T) {
	l, body := newLayers(t), `{"f":"`+strings.Repeat("far ", 20)+`"}`
	l.race(1, crdt.Put, false, body, "a", "b", "b/0", "b/5", "b0", "\U0010ffff")
	l.race(2, crdt.Put, false, body, "b/1", "b/6", crdt.SystemPrefix+"x")
	l.race(3, crdt.Put, true, body, "b/2", crdt.SystemPrefix+"y")
	l.fold()
	l.race(1, crdt.Delete, false, "", "b/0", "b/5")
	l.race(1, crdt.Patch, false, body, "b\x00", "b/6")
	l.race(2, crdt.Put, false, body, "b/3", "c")
	l.race(3, crdt.Put, true, body, "b/4", "d")
	docs := []string{"a", "b", "b\x00", "b/1", "b/2", "b/3", "b/4", "b/6", "b0", "c", "d", "\U0010ffff"}
	edges := append([]string{"", "b/", "b/0", "b/5", "z", crdt.SystemPrefix}, docs...)

	v := l.view()
	for _, prefix := range edges {
		only := func(keys []string, after string) []string {
			return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= after })
		}
		for _, after := range edges {
			for i, want := range [][]string{docs, {"b/1", "b/3", "c"}} {
				wantPages(t, only(want, after), after, func(after string, limit int) (keys []string, _ *string) {
					list := v.Scan
					if i == 1 {
						list = v.Conflicts
					}
					page, err := list(t.Context(), api.Query{Prefix: prefix, After: after, Limit: limit})
					check(t, err)
					for _, doc := range page.Docs {
						if keys = append(keys, doc.Key); string(doc.Doc) != body {
							t.Fatalf("%q is %s", doc.Key, doc.Doc)
						}
					}
					return keys, page.Next
				})
			}
		}
		wantPages(t, only([]string{"b/2", "b/2", "b/4", "b/4", "d", "d"}, ""), "", func(after string, limit int) (keys []string, _ *string) {
			id, _ := ParseQuarantineID(after)
			page, err := v.Quarantine(t.Context(), prefix, id, limit)
			check(t, err)
			for _, e := range page.Entries {
				if keys = append(keys, e.Key); string(e.Doc) != body || e.Final != (e.Key == "b/2") {
					t.Fatalf("%q holds %s; final: %t", e.Key, e.Doc, e.Final)
				}
			}
			return keys, page.Next
		})
	}
}

func TestConflictsCountTowardAPagesSize(t *testing.T) {
	l := newLayers(t)
	l.race(17, crdt.Put, false, fmt.Sprintf(`{"f":"%0*d"}`, 1_000_000, 0), "a", "b")
	page, err := l.view().Scan(t.Context(), api.Query{Limit: 10})
	if err != nil || len(page.Docs) != 1 || page.Next == nil {
		t.Errorf("%d documents, then %v: %v", len(page.Docs), page.Next, err)
	}
}

func FuzzQuarantineID(f *testing.F) {
	f.Add(QuarantineID{Key: "dock/1", Incarnation: clock.Dot{Writer: 1, Seq: 2}, Writer: 3}.String())
	f.Add(QuarantineID{Key: crdt.SystemPrefix + "member/a"}.String())
	f.Fuzz(func(t *testing.T, text string) {
		id, ok := ParseQuarantineID(text)
		if again, _ := ParseQuarantineID(id.String()); ok && (again != id || strings.HasPrefix(id.Key, crdt.SystemPrefix)) {
			t.Fatalf("%q names %+v, which is read back as %+v", text, id, again)
		}
	})
}
