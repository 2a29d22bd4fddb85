package snapshot

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// A fold is held part of the way, and a builder starts with what it has finished. Then one of the two is given up.
func TestABuilderTakesOverFromAHeldFold(t *testing.T) {
	const keys = 400
	for seed := range uint64(12) {
		w := newWorld(seed, keys)
		first := w.next(2 * keys)
		quick := must(memShelf(memfs.New(seed)).Import(t.Context(), epoch.Hash{7}, first.docs(), epoch.Plan{Cut: first.cut}))
		disk, slow := diskWith(t, seed, quick)
		s := w.next(4 * keys)
		plan := epoch.Plan{Cut: s.cut}
		source := must(quick.shelf.Fold(t.Context(), quick, s.docs(), nil, plan))

		ctx, giveUp := context.WithCancel(t.Context())
		foldWins := seed%2 == 0
		var b *Builder
		h := new(Headway)
		h.Sleep = func(time.Duration) {
			b = must(slow.shelf.Build(t.Context(), source.Manifest(), slow))
			if h.Hold(false); !foldWins {
				giveUp()
			}
			if share := h.Share(); !h.Offer() || share <= 0 || share >= 0.5 {
				t.Errorf("seed %d: the fold is held at %v of its way", seed, share)
			}
		}
		h.Offer()
		h.Hold(true)
		child, err := slow.shelf.FoldKeeping(ctx, slow, Changes{Docs: s.docs(), Headway: h}, plan, nil)
		giveUp()

		alone := must(threeCopies(t, seed, quick)[0].shelf.Build(t.Context(), source.Manifest(), nil))
		if len(b.Missing()) >= len(alone.Missing()) || !b.Has(0) {
			t.Errorf("seed %d: the builder lacks %d ranges of %d", seed, len(b.Missing()), len(alone.Missing()))
		}
		check(t, alone.Apply(t.Context(), 0, 0, must(b.Difference(t.Context(), 0, 0)))) // others may fetch what was folded here
		alone.Close()
		if !foldWins {
			if !errors.Is(err, context.Canceled) {
				t.Fatalf("seed %d: the fold went on: %v", seed, err)
			}
			check(t, slow.shelf.Keep(func(epoch.ID) bool { return true })) // which must spare the packs that the builder has borrowed
			for _, rng := range b.Missing() {
				check(t, b.Apply(t.Context(), rng, b.Since(rng), must(source.Difference(t.Context(), rng, b.Since(rng)))))
			}
			child, err = b.Finish(t.Context())
		}
		b.Close()
		check(t, err)
		slow.Close()
		check(t, child.shelf.Keep(only(child.ID())))
		disk.Crash()
		reopened := must(memShelf(disk).Open(source.ID()))
		check(t, reopened.Verify(t.Context()))
		s.expect(t, reopened)
	}
}
