package snapshot

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// foldInShares cuts a step at some keys, and folds the shares from last to first. It also returns how many rounds that took.
func (s step) foldInShares(t *testing.T, parent *Snapshot, plan epoch.Plan, cuts []string) (_ *Snapshot, rounds int) {
	f, err := parent.StartFold(s.docs(), nil, plan)
	check(t, err)
	edges := slices.Concat([]string{""}, slices.Compact(slices.Sorted(slices.Values(cuts))), []string{""})
	shares, due := make([]*Share, len(edges)-1), map[int]Carry{}
	for i := range shares {
		due[i] = Carry{}
	}
	for ; len(due) > 0; due = f.Misguessed(shares) {
		if rounds++; rounds > len(shares) {
			t.Fatalf("%d shares are still misguessed after as many rounds", len(shares))
		}
		for _, i := range slices.Backward(slices.Sorted(maps.Keys(due))) {
			own := step{changes: maps.Clone(s.changes)}
			maps.DeleteFunc(own.changes, func(key string, _ []crdt.Entry) bool { return key < edges[i] || !before(key, edges[i+1]) })
			shares[i], err = f.Share(t.Context(), edges[i], edges[i+1], own.docs(), due[i], nil)
			check(t, err)
			defer shares[i].Close()
		}
	}
	snap, err := f.Join(t.Context(), shares)
	check(t, err)
	return snap, rounds
}

// One disk folds each epoch whole, and another in shares, on what it has itself folded before.
func TestAFoldGivesOneHashHoweverItIsCut(t *testing.T) {
	const keys = 80
	rounds := map[int]int{}
	for seed := range uint64(60) {
		w := newWorld(seed, keys)
		format := OldestFormat + epoch.Format(seed%2)
		first := w.next(2 * keys)
		whole := must(memShelf(memfs.New(seed)).Import(t.Context(), epoch.Hash{7}, first.docs(), epoch.Plan{Cut: first.cut, Format: format}))
		_, shared := diskWith(t, seed, whole)
		for range 8 {
			w.nameNewFields(w.IntN(4) * w.IntN(int(2+seed%3*10)))
			s := w.next(w.IntN(keys))
			plan := epoch.Plan{Cut: s.cut, Format: NewestFormat}
			whole = must(whole.shelf.Fold(t.Context(), whole, s.docs(), nil, plan))

			var cuts []string
			for range w.IntN(1 + w.IntN(keys)) {
				cuts = append(cuts, fmt.Sprintf("key/%03d", w.IntN(keys+2))+strings.Repeat("!", w.IntN(2)))
			}
			parent := shared
			var took int
			shared, took = s.foldInShares(t, parent, plan, cuts)
			if rounds[min(took, 3)]++; shared.ID() != whole.ID() {
				t.Fatalf("seed %d: the fold is %s whole, and %s when it is cut at %q", seed, whole.ID(), shared.ID(), cuts)
			}
			parent.Close()
			check(t, shared.shelf.Keep(only(shared.ID())))
			s.expect(t, shared)
		}
	}
	if t.Log("folds by their rounds:", rounds); rounds[1] == 0 || rounds[2] == 0 {
		t.Errorf("the folds took %v rounds, so some path was not tried", rounds)
	}
}

// nameNewFields gives some documents members whose names were never seen before. Enough of them fill the list of paths.
func (w *world) nameNewFields(docs int) {
	for range docs {
		var members []string
		for range 1 + w.IntN(60) {
			members = append(members, fmt.Sprintf(`"n%d":1`, w.IntN(3000)))
		}
		w.edit(1, false, fmt.Sprintf("key/%03d", w.IntN(w.keys)), crdt.Patch, "{"+strings.Join(members, ",")+"}", false)
	}
}

func TestSharesKeepTheSameEpitaphsAsAWholeFold(t *testing.T) {
	const docs = 6000 // more than there is room for
	by := clock.Dot{Writer: 1, Seq: 1}
	first := step{changes: map[string][]crdt.Entry{}, cut: clock.Vector{1: 1}}
	for i := range docs {
		first.changes[fmt.Sprintf("lease/%04d", i)] = must(crdt.ImportExpiring([]byte(`{"by":1}`), 1000, by, 1000))
	}
	parent := must(first.fold(t, must(OpenShelf(memfs.New(1), "snapshots", Options{})), nil))
	plan := epoch.Plan{Cut: first.cut, Time: 10 * 60_000}
	whole := must(parent.shelf.Fold(t.Context(), parent, step{}.docs(), nil, plan))
	if kept := whole.Manifest().Docs; kept == 0 || kept == docs {
		t.Fatalf("the fold kept %d epitaphs of %d", kept, docs)
	}
	for _, cuts := range [][]string{{"lease/3000"}, {"lease/1000", "lease/4096"}, {"lease/4095", "lease/4097", "lease/5000"}} {
		if shared, _ := (step{}).foldInShares(t, parent, plan, cuts); shared.ID() != whole.ID() {
			t.Errorf("the fold is %s whole, and %s when it is cut at %q", whole.ID(), shared.ID(), cuts)
		}
	}
}

func TestSharesThatDoNotFitAreRefused(t *testing.T) {
	steps, snaps := history(t, 1, 20, 2)
	f := must(snaps[0].StartFold(steps[1].docs(), nil, epoch.Plan{Cut: steps[1].cut}))
	share := func(from, to string, guess Carry) *Share {
		s := must(f.Share(t.Context(), from, to, step{}.docs(), guess, nil))
		t.Cleanup(s.Close)
		return s
	}
	for name, shares := range map[string][]*Share{
		"none":          nil,
		"a hole":        {share("", "key/005", Carry{}), share("key/006", "", Carry{})},
		"no end":        {share("", "key/005", Carry{})},
		"a wrong guess": {share("", "key/005", Carry{}), share("key/005", "", Carry{Gap: true})},
	} {
		if _, err := f.Join(t.Context(), shares); err == nil {
			t.Errorf("shares with %s were joined", name)
		}
	}
	if _, err := f.Share(t.Context(), "x", "", steps[1].docs(), Carry{}, nil); err == nil {
		t.Error("a share took changes to other keys")
	}
}
