package view

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

func (l *layers) viewWith(recent *Recent) *View {
	v := l.view()
	v.Recent = recent
	return v
}

// checkAgainstTheOverlay compares every kind of read with a walk that takes nothing from the cache.
func checkAgainstTheOverlay(t *testing.T, v *View, q api.Query) {
	t.Helper()
	from, end := bounds(q, crdt.SystemPrefix)
	want, err := v.page(v.walkResolved(t.Context(), from, end, everything), q, (*crdt.State).Exists)
	check(t, err)
	got, err := v.Scan(t.Context(), q)
	if check(t, err); !reflect.DeepEqual(got, want) {
		t.Fatalf("a scan gives\n%+v\nand not\n%+v", got, want)
	}
	reader := v.Reader(nil)
	for _, doc := range want.Docs {
		got, err := v.Get(doc.Key)
		check(t, err)
		text, err := reader.JSON(doc.Key)
		if check(t, err); !reflect.DeepEqual(got, doc) || string(text) != string(doc.Doc) {
			t.Fatalf("a get gives\n%+v\na reader %s, and a scan\n%+v", got, text, doc)
		}
	}
	want, err = v.page(v.walkResolved(t.Context(), from, end, alsoUnsettled), q, (*crdt.State).HasConflicts)
	check(t, err)
	got, err = v.Conflicts(t.Context(), q)
	if check(t, err); !reflect.DeepEqual(got, want) {
		t.Fatalf("the conflicts are\n%+v\nand not\n%+v", got, want)
	}
}

func TestDocumentsWithTablesReadAsTheOverlayHasThem(t *testing.T) {
	l, dice := newLayers(t), rand.New(rand.NewPCG(3, 4))
	recent, goneRound := &Recent{Eager: true, MaxBytes: 16 << 10}, 0
	keys := []string{"a", "b", "b\x00", "c", "d", "e"}
	l.race(1, crdt.Put, false, `{"f":"x","o":{}}`, keys...)
	old := l.viewWith(recent)
	for i := range 400 {
		key, writers := keys[dice.IntN(len(keys))], clock.WriterID(1+dice.IntN(9))
		switch what := dice.IntN(100); {
		case what < 40:
			l.race(writers, crdt.Patch, false, fmt.Sprintf(`{"f":"%d"}`, i), key)
		case what < 55:
			l.race(writers, crdt.Patch, false, fmt.Sprintf(`{"o":{"f":"%d"}}`, i), key)
		case what < 80:
			l.race(writers, crdt.Increment, false, `{"n":1}`, key)
		case what < 84:
			l.race(1, crdt.Patch, false, `{"n":0,"f":null}`, key)
		case what < 87:
			l.race(1, crdt.Delete, false, "", key)
		case what < 94:
			l.changes.Freeze(uint64(i))
			_, err := l.changes.Flush(t.Context())
			check(t, err)
		case what < 96:
			l.fold()
		default:
			old = l.viewWith(recent)
		}
		_, _, err := recent.Entries(l.viewWith(recent), key) // as a write would, which has even a small document remembered
		check(t, err)
		q := api.Query{After: append(keys, "", "")[dice.IntN(len(keys)+2)], Limit: 1 + dice.IntN(len(keys))}
		checkAgainstTheOverlay(t, l.viewWith(recent), q)
		checkAgainstTheOverlay(t, old, q)
		if goneRound += len(recent.tabled); recent.bytes > recent.MaxBytes {
			t.Fatalf("the cache has %d bytes", recent.bytes)
		}
	}
	if goneRound < 400 {
		t.Errorf("scans had only %d documents to go round", goneRound)
	}
}

func TestAViewThatRequestsHaveOvertakenFindsAnEarlierForm(t *testing.T) {
	l, recent := newLayers(t), new(Recent)
	l.race(1, crdt.Put, false, `{"f":"x"}`, "k")
	writeAndRead := func() *View {
		l.race(crowdedEntries, crdt.Patch, false, `{"f":"y"}`, "k")
		v := l.viewWith(recent)
		_, err := v.Get("k")
		check(t, err)
		return v
	}
	for _, want := range []bool{false, true} { // the first miss is what has earlier forms kept
		old := writeAndRead()
		writeAndRead()
		if _, _, found, err := recent.Recalled(old, "k"); found != want || err != nil {
			t.Fatalf("found: %v, %v", found, err)
		}
	}
}
