package overlay

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// history is the model: every change of every writer, with no cleverness.
type history struct {
	rng     *rand.Rand
	writers int
	changes map[clock.WriterID][][]modelRow // indexed by Seq-1
}

type modelRow struct {
	key   string
	entry crdt.Entry
}

var modelKeys = []string{"a", "a/1", "a/10", "a/2", "ab", "b", "crane/7", "crane/70", "z", "\xffroster"}

func newHistory(seed uint64) *history {
	rng := rand.New(rand.NewPCG(seed, 1))
	writers := []int{1, 3, 5, pageSeqs + 8}[rng.IntN(4)]
	return &history{rng: rng, writers: writers, changes: map[clock.WriterID][][]modelRow{}}
}

func (h *history) writer() clock.WriterID { return clock.WriterID(1 + h.rng.IntN(h.writers)) }

// change returns a change's rows, inventing it if need be.
func (h *history) change(w clock.WriterID, seq clock.Seq) []modelRow {
	for len(h.changes[w]) < int(seq) {
		next := clock.Seq(len(h.changes[w]) + 1)
		key := modelKeys[h.rng.IntN(1+h.rng.IntN(len(modelKeys)))]
		var rows []modelRow
		for _, field := range h.rng.Perm(4)[:h.rng.IntN(3)] {
			e := crdt.Entry{
				Incarnation: clock.Dot{Writer: 1, Seq: 1}, Path: crdt.Path("").Member(fmt.Sprint(field)), Kind: crdt.Value,
				Writer: w, Seq: next, Time: h.rng.Int64N(1000), Value: fmt.Sprint(h.rng.Int()),
			}
			if h.rng.IntN(4) == 0 {
				e.CausalContext = []clock.Dot{{Writer: h.writer(), Seq: clock.Seq(1 + h.rng.IntN(50))}}
				if e.CausalContext[0].Writer == w { // it sheds the marks of all before it
					e.CausalContext[0].Seq = next - 1
				}
			}
			rows = append(rows, modelRow{key, e})
		}
		h.changes[w] = append(h.changes[w], rows)
	}
	return h.changes[w][seq-1]
}

type docs map[string][]crdt.Entry

// between joins the changes beyond one clock and within another.
func (h *history) between(from, to clock.Vector) docs {
	d := docs{}
	for _, last := range to.Dots() {
		for seq := from[last.Writer] + 1; seq <= last.Seq; seq++ {
			for _, r := range h.change(last.Writer, seq) {
				d[r.key] = append(d[r.key], r.entry)
			}
		}
	}
	for key := range d {
		d[key] = crdt.Squash(d[key])
	}
	return d
}

// span is the net effect of some of a writer's changes.
func (h *history) span(w clock.WriterID, from, to clock.Seq) crdt.Span {
	d := h.between(clock.Vector{w: from}, clock.Vector{w: to})
	var rows []byte
	for _, key := range slices.Sorted(maps.Keys(d)) {
		for _, e := range d[key] {
			rows = crdt.AppendRow(rows, key, &e)
		}
	}
	return crdt.Span{Writer: w, From: from, To: to, Rows: string(rows)}
}

// expect checks that got is the changes between two clocks. An entry may also
// have marks from earlier in its slot, but never from later.
func (h *history) expect(t *testing.T, what string, got docs, from, to clock.Vector) {
	t.Helper()
	least, most := h.between(from, to), h.between(nil, to)
	if len(got) != len(least) {
		t.Fatalf("%s: %d documents, want %d", what, len(got), len(least))
	}
	for key, want := range least {
		entries := got[key]
		if !reflect.DeepEqual(withoutContext(entries), withoutContext(want)) ||
			!reflect.DeepEqual(crdt.Join(nil, entries, want), entries) ||
			!reflect.DeepEqual(crdt.Join(nil, entries, most[key]), most[key]) {
			t.Fatalf("%s: %q has\n%v\nwant\n%v", what, key, entries, want)
		}
	}
}

func withoutContext(entries []crdt.Entry) []crdt.Entry {
	entries = slices.Clone(entries)
	for i := range entries {
		entries[i].CausalContext = nil
	}
	return entries
}

func collect(t *testing.T, seq iter.Seq2[crdt.Doc, error]) docs {
	t.Helper()
	d, last := docs{}, ""
	for doc, err := range seq {
		must(t, err)
		if doc.Key <= last {
			t.Fatalf("key %q follows %q", doc.Key, last)
		}
		d[doc.Key], last = slices.Clone(doc.Entries), doc.Key
	}
	return d
}

// decoded gives a fold's changes as entries that last. It requires their lists to hold the same.
func decoded(t *testing.T, seq iter.Seq2[crdt.Doc, error]) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		for doc, err := range seq {
			must(t, err)
			listed := slices.Clone(doc.Entries)
			for i := 0; doc.Encoded != nil && i < len(doc.Encoded.Lists()); i++ {
				listed, err = new(window).decode(listed, strings.Clone(doc.Encoded.Lists()[i]), nil)
				must(t, err)
			}
			doc, err = doc.Decoded()
			if listed = crdt.Squash(listed); !reflect.DeepEqual(listed, doc.Entries) {
				t.Fatalf("the lists of %q have\n%+v\nand decode as\n%+v", doc.Key, listed, doc.Entries)
			}
			if !yield(crdt.Doc{Key: strings.Clone(doc.Key), Entries: listed}, err) {
				return
			}
		}
	}
}

// visited joins all that [View.Each] visits.
func visited(t *testing.T, each func(visit func(*crdt.Entry) bool) error) (entries []crdt.Entry) {
	must(t, each(func(e *crdt.Entry) bool {
		entries = append(entries, crdt.Entry{})
		crdt.ReadEntry(wire.NewReader(string(crdt.AppendEntry(nil, e))), &entries[len(entries)-1])
		return true
	}))
	return crdt.Squash(entries)
}

// expectView checks every way of reading a whole view.
func (h *history) expectView(t *testing.T, v *View, cut, now clock.Vector) {
	t.Helper()
	if got := v.Clock(); !slices.Equal(got.Dots(), now.Dots()) {
		t.Fatalf("clock is %v, want %v", got, now)
	}
	all := collect(t, v.Docs(t.Context(), ""))
	h.expect(t, "Docs", all, cut, now)
	for key, want := range all {
		got := visited(t, func(visit func(*crdt.Entry) bool) error { return v.Each(key, visit) })
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("Each gives %q as\n%+v\nand Docs as\n%+v", key, got, want)
		}
	}

	got := docs{}
	for _, key := range modelKeys {
		entries, err := v.Get(key)
		must(t, err)
		if len(entries) > 0 {
			got[key] = entries
		}
	}
	h.expect(t, "Get", got, cut, now)

	from := modelKeys[h.rng.IntN(len(modelKeys))] + []string{"", "0"}[h.rng.IntN(2)]
	maps.DeleteFunc(all, func(key string, _ []crdt.Entry) bool { return key < from })
	if got := collect(t, v.Docs(t.Context(), from)); !reflect.DeepEqual(got, all) {
		t.Fatalf("Docs from %q gives\n%v\nwant\n%v", from, got, all)
	}

	end := modelKeys[h.rng.IntN(len(modelKeys))] + []string{"", "0"}[h.rng.IntN(2)]
	maps.DeleteFunc(all, func(key string, _ []crdt.Entry) bool { return key >= end })
	got = docs{}
	for doc, err := range v.Keys(t.Context(), from, end) {
		must(t, err)
		if len(doc.Entries) > 0 || doc.Key >= end {
			got[doc.Key] = slices.Clone(doc.Entries)
		}
	}
	if !reflect.DeepEqual(got, all) {
		t.Fatalf("Keys from %q to %q gives\n%v\nwant\n%v", from, end, got, all)
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
