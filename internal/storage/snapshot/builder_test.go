package snapshot

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

func TestBuildFromEveryAncestor(t *testing.T) {
	for seed := range uint64(12) {
		steps, snaps := history(t, seed, 10+int(seed)*3, 7)
		for from := range snaps {
			_, base := diskWith(t, seed, snaps[from])
			for to := len(snaps) - 1; to > from; to-- {
				b := must(base.shelf.Build(t.Context(), snaps[to].Manifest(), base))
				for _, rng := range b.Missing() {
					if b.Since(rng) < base.ID().Number {
						t.Fatalf("seed %d: range %d is wanted since %d, with epoch %d at hand", seed, rng, b.Since(rng), from+1)
					}
				}
				if _, err := fill(t, b, snaps[to], b.Missing()); err != nil {
					t.Fatalf("seed %d, from epoch %d: %v", seed, from+1, err)
				}
				built := must(b.Finish(t.Context()))
				b.Close()
				steps[to].expect(t, built)
				built.Close()
			}
		}
	}
}

func TestBuildFromBeyondTheListOfAncestors(t *testing.T) {
	steps, snaps := history(t, 1, 8, maxAncestors+5)
	last := len(snaps) - 1
	_, base := diskWith(t, 1, snaps[0])
	b := must(base.shelf.Build(t.Context(), snaps[last].Manifest(), base))
	if snaps[last].Manifest().Descends(base.ID()) || b.Since(0) != 1 {
		t.Fatalf("range 0 is wanted since %d", b.Since(0))
	}
	must(fill(t, b, snaps[last], b.Missing()))
	steps[last].expect(t, must(b.Finish(t.Context())))
}

func TestLongValuesAreNotSentTwice(t *testing.T) {
	w, shelf := newWorld(1, 0), memShelf(memfs.New(1))
	var noise strings.Builder
	for range 5000 {
		fmt.Fprintf(&noise, "%016x", w.Uint64())
	}
	w.edit(1, false, "k", crdt.Put, `{"a":1}`, false)
	first := must(w.endEpoch().fold(t, shelf, nil))
	unaware := w.last
	w.edit(1, false, "k", crdt.Patch, `{"big":"`+noise.String()+`"}`, false)
	second := must(w.endEpoch().fold(t, shelf, first))

	// A rival for that very field, a new field and a removal.
	w.last, unaware = unaware, w.last
	w.edit(2, false, "k", crdt.Patch, `{"a":null,"b":2,"big":3}`, false)
	w.last = unaware
	s := w.endEpoch()
	third := must(s.fold(t, shelf, second))
	if !crdt.Resolve(must(third.Get("k")), crdt.Committed(s.cut)).HasConflicts() {
		t.Fatal("the long value did not survive")
	}

	disk, base := diskWith(t, 1, second)
	before := disk.Used()
	b := must(base.shelf.Build(t.Context(), third.Manifest(), base))
	sent := must(fill(t, b, third, b.Missing()))
	if stored := disk.Used() - before; sent > 200 || stored > 1000 {
		t.Fatalf("sent %d bytes and stored %d", sent, stored)
	}
	s.expect(t, must(b.Finish(t.Context())))
}

// A delta takes most tallies apart. Sums at the ends of 64 bits wrap in that, and
// those beyond must go as they are.
func TestDeltaOfExtremeShards(t *testing.T) {
	w, shelf := newWorld(1, 0), memShelf(memfs.New(1))
	w.edit(1, false, "k", crdt.Put, `{}`, false)
	snap := must(w.endEpoch().fold(t, shelf, nil))
	_, base := diskWith(t, 1, snap)
	for _, body := range []string{`{"high":9223372036854775807,"low":-9223372036854775808,"none":0}`, `{"n":1}`, `{"n":1}`} {
		for writer := range clock.WriterID(3) {
			w.edit(1+writer, true, "k", crdt.Increment, body, false)
		}
		s := w.endEpoch()
		snap = must(s.fold(t, shelf, snap))
		s.expect(t, must(fetch(t, base.shelf, snap, base)))
	}
}

// The random histories have few writers and small ranges. This has enough of
// both to fill every table that a delta learns, and to go past it.
func TestDeltaOfACrowdedRange(t *testing.T) {
	const keys, writers = 1500, 300
	w, shelf := newWorld(1, 0), must(OpenShelf(memfs.New(1), "snapshots", Options{}))
	for i := range keys {
		w.edit(1, false, fmt.Sprint(i), crdt.Put, `{"a":0,"b":0,"c":0,"d":0,"e":0,"f":0,"g":0,"h":0,"i":0,"n":0}`, false)
	}
	snaps := []*Snapshot{must(w.endEpoch().fold(t, shelf, nil))}
	for range 3 {
		for range 3 * keys {
			key, writer := fmt.Sprint(w.IntN(1+w.IntN(keys))), clock.WriterID(100+w.IntN(2)*w.IntN(writers))
			value := []string{fmt.Sprint(w.IntN(2000) - 1000), fmt.Sprintf(`"B%04d"`, w.IntN(5000)), fmt.Sprintf(`"%x"`, w.Uint64())}[w.IntN(3)]
			if w.IntN(3) == 0 {
				w.edit(writer, true, key, crdt.Increment, `{"n":300}`, false)
			} else {
				w.edit(writer, false, key, crdt.Patch, fmt.Sprintf(`{"%c":%s}`, 'a'+w.IntN(9), value), false)
			}
		}
		snaps = append(snaps, must(w.endEpoch().fold(t, shelf, snaps[len(snaps)-1])))
	}
	for _, from := range snaps[:3] {
		_, base := diskWith(t, 1, from)
		built, err := fetch(t, base.shelf, snaps[3], base)
		check(t, err)
		w.last.expect(t, built)
	}
}

func TestAlteredDifferencesAreRefused(t *testing.T) {
	steps, snaps := history(t, 3, 20, 3)
	target := snaps[2]
	disk, base := diskWith(t, 3, snaps[0])
	used := disk.Used()
	b := must(base.shelf.Build(t.Context(), target.Manifest(), base))
	for _, rng := range b.Missing() {
		for since := range uint64(2) {
			good := must(target.Difference(t.Context(), rng, since))
			wrong := [][]byte{nil, good[:len(good)-1], append(slices.Clone(good), 1), must(target.Difference(t.Context(), rng, 2))}
			for at := rng % 3; at < len(good); at += 3 {
				wrong = append(wrong, slices.Clone(good))
				wrong[len(wrong)-1][at] ^= 1 << (at % 8)
			}
			for i, difference := range wrong {
				// Some bits mean nothing, and then the range is right all the same.
				if err := b.Apply(t.Context(), rng, since, difference); err == nil && i >= 4 {
					expectRange(t, b, rng)
					b.set(rng, nil)
					used = disk.Used()
				} else if !errors.Is(err, ErrMismatch) || b.Has(rng) || disk.Used() != used {
					t.Fatalf("range %d since %d, alteration %d: %v", rng, since, i, err)
				}
			}
		}
		if b.Since(rng) != 0 {
			t.Fatalf("range %d is not wanted whole after a failure", rng)
		}
	}
	must(fill(t, b, target, b.Missing()))
	steps[2].expect(t, must(b.Finish(t.Context())))
}

// expectRange fails unless the builder's disk has what the manifest says.
func expectRange(t *testing.T, b *Builder, rng int) {
	t.Helper()
	check(t, eachBlock(b.verified(rng), b.newReader(t.Context()).verify))
	if summarise(b.verified(rng)) != b.Manifest().Ranges[rng] {
		t.Fatalf("range %d was accepted with the wrong hash", rng)
	}
}

func TestBuilderServesWhileItBuilds(t *testing.T) {
	steps, snaps := history(t, 4, 80, 3)
	_, base := diskWith(t, 4, snaps[0])
	_, farBase := diskWith(t, 5, snaps[1])
	near := must(base.shelf.Build(t.Context(), snaps[2].Manifest(), base))
	long := must(farBase.shelf.Build(t.Context(), near.Manifest(), farBase))
	if _, err := near.Difference(t.Context(), near.Missing()[0], 0); err == nil {
		t.Fatal("a missing range was served")
	}
	var wg sync.WaitGroup
	for rng := range near.Manifest().Ranges {
		must(fill(t, near, snaps[2], []int{rng}))
		wg.Go(func() {
			must(fill(t, long, near, []int{rng}))
			if err := base.shelf.Keep(only(base.ID())); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	steps[2].expect(t, must(near.Finish(t.Context())))
	steps[2].expect(t, must(long.Finish(t.Context())))
}

// abandon builds the first half of an epoch on an empty disk, and restarts.
func abandon(t *testing.T, from *Snapshot) (*Shelf, []int) {
	disk := memfs.New(1)
	b := must(memShelf(disk).Build(t.Context(), from.Manifest(), nil))
	half := b.Missing()[:len(b.Missing())/2]
	must(fill(t, b, from, half))
	b.Close()
	disk.Crash()
	shelf := memShelf(disk)
	check(t, shelf.Keep(only(from.ID())))
	return shelf, half
}

func TestAbandonedBuildCountsTowardANewerEpoch(t *testing.T) {
	steps, snaps := history(t, 6, 100, 4)
	shelf, half := abandon(t, snaps[1])
	covered := snaps[1].Manifest().Ranges[len(half)-1].Last
	b := must(shelf.Build(t.Context(), snaps[3].Manifest(), nil))
	deltas := 0
	for _, rng := range b.Missing() {
		if within := b.Manifest().Ranges[rng].Last <= covered; within != (b.Since(rng) == 2) {
			t.Fatalf("range %d is wanted since %d", rng, b.Since(rng))
		} else if within {
			deltas++
		}
	}
	must(fill(t, b, snaps[3], b.Missing()))
	built := must(b.Finish(t.Context()))
	b.Close()
	check(t, shelf.Keep(only(built.ID())))
	steps[3].expect(t, built)
	if deltas == 0 || len(shelf.sortedListings()) != 1 {
		t.Fatalf("%d deltas; %d files listed", deltas, len(shelf.sortedListings()))
	}
}

func TestLosingCandidateIsNoBase(t *testing.T) {
	steps, snaps := history(t, 6, 100, 3)
	loser := must(step{cut: steps[0].cut}.fold(t, snaps[0].shelf, snaps[0]))
	shelf, _ := abandon(t, loser)
	_, whole := diskWith(t, 1, loser)
	for _, b := range []*Builder{
		must(shelf.Build(t.Context(), snaps[2].Manifest(), nil)),
		must(whole.shelf.Build(t.Context(), snaps[2].Manifest(), whole)),
	} {
		if slices.ContainsFunc(b.Missing(), func(rng int) bool { return b.Since(rng) != 0 }) {
			t.Fatal("a difference is wanted from an epoch that this disk never had")
		}
		must(fill(t, b, snaps[2], b.Missing()))
		steps[2].expect(t, must(b.Finish(t.Context())))
	}
}

func TestAFullDiskKeepsNoOlderBuildForAFetchThatHasRecordedNothing(t *testing.T) {
	_, snaps := history(t, 3, 40, 3)
	_, base := diskWith(t, 3, snaps[0])
	b := must(base.shelf.Build(t.Context(), snaps[1].Manifest(), base))
	must(fill(t, b, snaps[1], b.Missing()[:1]))
	b.Close()
	for _, fetched := range []uint64{2, 3} {
		if dropped := must(base.shelf.MakeRoom(only(base.ID()), fetched)); dropped != (fetched == 3) {
			t.Errorf("for a fetch of epoch %d, the remains of epoch 2 were dropped: %v", fetched, dropped)
		}
	}
}
