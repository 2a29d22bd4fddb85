package snapshot

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// tail has some of the step's changes.
func (s step) tail(keeps func(*crdt.Entry) bool) Tail {
	return func(_ context.Context, from, end string) iter.Seq2[crdt.Doc, error] {
		return func(yield func(crdt.Doc, error) bool) {
			for doc := range s.docs() {
				kept := crdt.Doc{Key: doc.Key}
				for _, e := range doc.Entries {
					if keeps(&e) {
						kept.Entries = append(kept.Entries, e)
					}
				}
				if from <= doc.Key && doc.Key < end && !yield(kept, nil) {
					return
				}
			}
		}
	}
}

func anyEntry(*crdt.Entry) bool { return true }

// buildByTail takes each range without the tail's values, and then with them if that fails.
func buildByTail(t *testing.T, base, target *Snapshot, tail Tail) (built *Snapshot, fullBytes, leanBytes, misses int) {
	t.Helper()
	b, since := must(base.shelf.Build(t.Context(), target.manifest, base)), base.id.Number
	defer b.Close()
	for _, rng := range b.Missing() {
		full := string(must(target.Difference(t.Context(), rng, since)))
		lean := WithoutTail(target.manifest, full)
		if rest := must(target.TailPart(t.Context(), rng)); lean+string(rest) != full {
			t.Fatalf("range %d: %d and %d bytes do not make up its %d", rng, len(lean), len(rest), len(full))
		}
		fullBytes, leanBytes = fullBytes+len(full), leanBytes+len(lean)
		err := b.ApplyWith(t.Context(), rng, since, []byte(lean), tail)
		if errors.Is(err, ErrMismatch) && b.Since(rng) == since {
			misses, err = misses+1, b.Apply(t.Context(), rng, since, []byte(full))
		}
		check(t, err)
	}
	return must(b.Finish(t.Context())), fullBytes, leanBytes, misses
}

// These histories have races, claims, deletes, and times that run backwards.
func TestATailNeverLeadsToAWrongRange(t *testing.T) {
	saved, misses := 0, 0
	for seed := range uint64(10) {
		steps, snaps := history(t, seed, 40, 4)
		for i := 1; i < len(snaps); i++ {
			_, base := diskWith(t, seed, snaps[i-1])
			built, full, lean, missed := buildByTail(t, base, snaps[i], steps[i].tail(anyEntry))
			steps[i].expect(t, built)
			saved, misses = saved+full-lean, misses+missed
		}
	}
	if saved < 1000 || misses == 0 {
		t.Errorf("%d bytes were saved, and %d ranges failed: the histories try too little", saved, misses)
	}
}

const stayer, returner = clock.WriterID(2), clock.WriterID(3)

// patchedEverywhere returns an epoch, and a step in which each document gets a value from a stayer and another from a returner.
func patchedEverywhere(t *testing.T) (*Snapshot, step) {
	const docs = 400
	w := newWorld(1, docs)
	for i := range docs {
		w.edit(1, false, fmt.Sprint(i), crdt.Put, `{"a":0,"b":0}`, false)
	}
	w.clock[stayer], w.clock[returner] = 1, 1
	parent := must(w.endEpoch().fold(t, must(OpenShelf(memfs.New(1), "snapshots", Options{})), nil))
	for _, i := range w.Perm(docs) {
		w.edit(stayer, false, fmt.Sprint(i), crdt.Patch, fmt.Sprintf(`{"a":%d}`, w.Uint32()), false)
		w.edit(returner, false, fmt.Sprint(i), crdt.Patch, fmt.Sprintf(`{"b":%d}`, w.Uint32()), false)
	}
	return parent, w.endEpoch()
}

func TestATailSparesItsOwnValues(t *testing.T) {
	parent, s := patchedEverywhere(t)
	byStayer := func(e *crdt.Entry) bool { return e.Writer == stayer }
	unreadable := func(context.Context, string, string) iter.Seq2[crdt.Doc, error] {
		return func(yield func(crdt.Doc, error) bool) { yield(crdt.Doc{}, vfs.ErrDamaged) }
	}
	homecoming := epoch.Plan{Dropping: []clock.Dot{{Writer: stayer}, {Writer: returner, Seq: 1}}}
	for _, c := range []struct {
		name        string
		plan        epoch.Plan
		tail        Tail
		least, most float64 // of the bytes. A quarter of the values name a change beyond the cut, and so are always sent
		misses      int
	}{
		{"a compaction", epoch.Plan{}, s.tail(anyEntry), 0, 0.35, 0},
		{"a homecoming", homecoming, s.tail(byStayer), 0.6, 0.7, 0},
		{"a tail with holes", epoch.Plan{}, s.tail(byStayer), 0, 0.35, 1},
		{"a damaged tail", epoch.Plan{}, unreadable, 0, 0.35, 1},
	} {
		c.plan.Cut = s.cut
		target := must(parent.shelf.Fold(t.Context(), parent, s.docs(), nil, c.plan))
		_, base := diskWith(t, 1, parent)
		built, full, lean, misses := buildByTail(t, base, target, c.tail)
		s.expect(t, built)
		if share := float64(lean) / float64(full); share < c.least || share > c.most || misses != c.misses || base.Damaged() {
			t.Errorf("%s: %d of %d bytes were sent, and %d ranges failed", c.name, lean, full, misses)
		}
	}
}

func TestEarlierFormatsKeepNoValuesApart(t *testing.T) {
	w := newWorld(1, 20)
	first, second := w.next(40), w.next(20)
	shelf := memShelf(memfs.New(1))
	parent := must(shelf.Import(t.Context(), epoch.Hash{7}, first.docs(), epoch.Plan{Cut: first.cut, Format: epoch.Format10}))
	target := must(second.fold(t, shelf, parent))
	for rng := range target.manifest.Ranges {
		if full := string(must(target.Difference(t.Context(), rng, 1))); full[0] != firstVersion || WithoutTail(target.manifest, full) != full {
			t.Errorf("range %d has version %d", rng, full[0])
		}
	}
}

func FuzzDifferenceFromTheParent(f *testing.F) {
	steps, snaps := history(f, 1, 12, 2)
	target := snaps[1]
	for rng := range target.Manifest().Ranges {
		full := uncompressed(must(target.Difference(f.Context(), rng, 1)), target.primer.phrases)
		f.Add(uint8(rng), full)
		f.Add(uint8(rng), []byte(WithoutTail(target.manifest, string(full))))
	}
	f.Fuzz(func(t *testing.T, rng uint8, difference []byte) {
		_, base := diskWith(t, 1, snaps[0])
		b := must(base.shelf.Build(t.Context(), target.Manifest(), base))
		defer b.Close()
		if err := b.ApplyWith(t.Context(), int(rng), 1, difference, steps[1].tail(anyEntry)); err == nil {
			expectRange(t, b, int(rng))
		} else if !errors.Is(err, ErrMismatch) {
			t.Fatal(err)
		}
	})
}
