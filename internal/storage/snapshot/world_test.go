package snapshot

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
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// tiny makes a few dozen documents fill several blocks, ranges and packs.
var tiny = Options{
	Layout:    Layout{ColdBytes: 100, BlockDocs: 4, BlockBytes: 900, RangeBlocks: 2, RangeBytes: 3000, SampleBytes: 500},
	PackBytes: 4000, SyncBytes: 1500, BatchBytes: 1500, CacheBytes: 2000,
}

func memShelf(disk *memfs.FS) *Shelf { return must(OpenShelf(disk, "snapshots", tiny)) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// step is one fold's input, and what a plain map says that it should give.
type step struct {
	changes map[string][]crdt.Entry
	cut     clock.Vector
	want    map[string][]crdt.Entry
}

func (s step) docs() iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		for _, key := range slices.Sorted(maps.Keys(s.changes)) {
			if !yield(crdt.Doc{Key: key, Entries: s.changes[key]}, nil) {
				return
			}
		}
	}
}

// fold takes the step, from nothing if parent is nil.
func (s step) fold(t testing.TB, shelf *Shelf, parent *Snapshot) (*Snapshot, error) {
	if parent == nil {
		return shelf.Import(t.Context(), epoch.Hash{7}, s.docs(), epoch.Plan{Cut: s.cut})
	}
	return shelf.Fold(t.Context(), parent, s.docs(), nil, epoch.Plan{Cut: s.cut, Voters: []epoch.Voter{{Name: "a", Writer: 1}}})
}

// world makes up a history by real edits, some of which race.
type world struct {
	*rand.Rand
	keys    int
	epoch   uint64
	last    step
	changes map[string][]crdt.Entry
	clock   clock.Vector
}

// lateWriter makes one change just after each cut.
const lateWriter = 9

func newWorld(seed uint64, keys int) *world {
	return &world{Rand: rand.New(rand.NewPCG(seed, 0)), keys: keys, clock: clock.Vector{}, changes: map[string][]crdt.Entry{}}
}

func (w *world) edit(writer clock.WriterID, racing bool, key string, op crdt.Op, body string, claim bool) {
	seen := w.last.want[key]
	for _, e := range w.changes[key] {
		if !racing || e.Writer == writer {
			seen = crdt.Join(nil, seen, []crdt.Entry{e})
		}
	}
	edit := must(crdt.ParseEdit(op, []byte(body)))
	edit.Claim = claim
	by := crdt.Author{Dot: clock.Dot{Writer: writer, Seq: w.clock[writer] + 1}, Time: int64(w.epoch)*1000 + w.Int64N(2000)}
	change := crdt.NewChange(claim)
	if entries, err := change.Edit(key, crdt.Resolve(seen, &crdt.Folding{Parent: w.last.cut, Cut: w.clock}), edit, by); err == nil && len(entries) > 0 {
		w.clock.Raise(by.Dot)
		// Name a change beyond the cut, so that a later fold alters only the marks.
		if e := &entries[0]; e.Kind == crdt.Value && w.IntN(4) == 0 {
			e.CausalContext = append(slices.Clone(e.CausalContext), clock.Dot{Writer: lateWriter, Seq: w.clock[lateWriter] + 1})
			slices.SortFunc(e.CausalContext, clock.Dot.Compare)
		}
		w.changes[key] = crdt.Join(nil, w.changes[key], entries)
		for _, doc := range change.Finish() {
			if doc.Key == key { // without its record, every claim stands
				w.changes[key] = crdt.Join(nil, w.changes[key], doc.Entries)
			}
		}
	}
}

func (w *world) value() string {
	switch w.IntN(6) {
	case 0:
		return "null"
	case 1:
		return `{"x":` + w.value() + `}`
	case 2, 3:
		return `"` + strings.Repeat(fmt.Sprintf("%08x", w.Uint32()), 1+w.IntN(30)) + `"`
	}
	return fmt.Sprint(w.IntN(1000))
}

func (w *world) randomEdit(key string, op crdt.Op) {
	var members []string
	for _, field := range w.Perm(12)[:1+w.IntN(1+w.IntN(11))] {
		members = append(members, fmt.Sprintf(`"f%d":%s`, field, w.value()))
	}
	body := map[crdt.Op]string{crdt.Increment: `{"n":3}`, crdt.Put: "{" + strings.Join(members, ",") + "}"}
	body[crdt.Patch] = "{" + members[0] + "}"
	w.edit(clock.WriterID(1+w.IntN(4)), w.IntN(4) == 0, key, op, body[op], op <= crdt.Patch && w.IntN(10) == 0)
}

// next makes some random edits, and ends the epoch.
func (w *world) next(edits int) step {
	key := func(i int) string { return fmt.Sprintf("key/%03d", i) }
	ops := []crdt.Op{crdt.Put, crdt.Put, crdt.Patch, crdt.Patch, crdt.Increment, crdt.Delete}
	for i := 0; edits > 0; edits-- {
		if w.IntN(3) > 0 {
			i = w.IntN(w.keys)
		}
		w.randomEdit(key(i), ops[w.IntN(len(ops))])
	}
	if w.epoch > 0 && w.IntN(4) == 0 { // a stretch goes, often the first or the last
		for i := w.IntN(3*w.keys/2) - w.keys/2; w.IntN(w.keys/2) > 0; i++ {
			w.edit(1, false, key(i), crdt.Delete, "", false)
		}
	}
	return w.endEpoch()
}

func (w *world) endEpoch() step {
	next := step{changes: w.changes, cut: w.clock.Clone(), want: map[string][]crdt.Entry{}}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(w.last.want)), slices.Collect(maps.Keys(w.changes))) {
		entries := w.last.want[key]
		if w.changes[key] != nil || crdt.Resolve(entries, crdt.Committed(w.last.cut)).Unsettled() {
			entries = new(crdt.State).Fold(nil, crdt.Join(nil, entries, w.changes[key]), &crdt.Folding{Parent: w.last.cut, Cut: next.cut})
		}
		if len(entries) > 0 {
			next.want[key] = entries
		}
	}
	w.last, w.changes = next, map[string][]crdt.Entry{}
	w.epoch++
	w.clock[lateWriter]++
	return next
}

// history folds some random steps on a disk of its own, and keeps them all open.
func history(t testing.TB, seed uint64, keys, epochs int) ([]step, []*Snapshot) {
	w, shelf := newWorld(seed, keys), memShelf(memfs.New(seed))
	var steps []step
	var snaps []*Snapshot
	var parent *Snapshot
	for edits := 2 * keys; len(steps) < epochs; edits = w.IntN(keys) {
		s := w.next(edits)
		snap, err := s.fold(t, shelf, parent)
		check(t, err)
		steps, snaps, parent = append(steps, s), append(snaps, snap), snap
	}
	return steps, snaps
}

func sameEntries(a, b []crdt.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b crdt.Entry) bool {
		causalContext := slices.Equal(a.CausalContext, b.CausalContext)
		a.CausalContext, b.CausalContext = nil, nil
		return causalContext && reflect.DeepEqual(a, b)
	})
}

// expect fails unless the snapshot has exactly the step's documents.
func (s step) expect(t testing.TB, snap *Snapshot) {
	t.Helper()
	check(t, snap.Verify(t.Context()))
	docs := len(s.want)
	for range snap.sealedCuts(crdt.CutsPrefix, crdt.CutsPrefix) {
		docs++
	}
	if int(snap.Manifest().Docs) != docs {
		t.Fatalf("epoch %s has %d documents, want %d", snap.ID(), snap.Manifest().Docs, docs)
	}
	for key, want := range s.want {
		if got, err := snap.Get(key); err != nil || !sameEntries(got, want) {
			t.Fatalf("epoch %s, %s:\n got %v, %v\nwant %v", snap.ID(), key, got, err, want)
		}
	}
}

// fill applies the given ranges, each by the difference that the builder asks
// for, and returns how many bytes that took.
func fill(t testing.TB, b *Builder, from Source, ranges []int) (bytes int, err error) {
	for _, rng := range ranges {
		difference := must(from.Difference(t.Context(), rng, b.Since(rng)))
		if err := b.Apply(t.Context(), rng, b.Since(rng), difference); err != nil {
			return bytes, err
		}
		bytes += len(difference)
	}
	return bytes, nil
}

func fetch(t testing.TB, shelf *Shelf, from Source, base *Snapshot) (*Snapshot, error) {
	b, err := shelf.Build(t.Context(), from.Manifest(), base)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if _, err := fill(t, b, from, b.Missing()); err != nil {
		return nil, err
	}
	return b.Finish(t.Context())
}

func only(id epoch.ID) func(epoch.ID) bool { return func(o epoch.ID) bool { return o == id } }

// diskWith returns a new disk that holds one snapshot, opened.
func diskWith(t testing.TB, seed uint64, from Source) (*memfs.FS, *Snapshot) {
	disk := memfs.New(seed)
	snap, err := fetch(t, memShelf(disk), from, nil)
	check(t, err)
	check(t, snap.shelf.Keep(only(snap.ID())))
	return disk, snap
}
