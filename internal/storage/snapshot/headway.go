package snapshot

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Headway follows one fold, for a node that may fetch the same epoch meanwhile. It has no effect on the snapshot.
// Its methods may be called on any goroutine.
type Headway struct {
	// Sleep, if set, lets the fold be held.
	Sleep func(time.Duration)

	passed, blocks atomic.Int64 // of the parent's
	held           atomic.Bool
	asked, offered atomic.Bool
}

const (
	// A fold looks at its Headway once in so many documents, and this often while it is held.
	docsPerLook, heldLookEvery = 64, 50 * time.Millisecond
)

// Share is how much of the parent the fold has passed, from 0 to 1.
func (h *Headway) Share() float64 { return float64(h.passed.Load()) / float64(max(h.blocks.Load(), 1)) }

// Hold stops the fold where it is, or lets it go on.
func (h *Headway) Hold(held bool) { h.held.Store(held) }

// Offer asks the fold to let a [Builder] start with the ranges that it has finished, and reports whether it has done so.
func (h *Headway) Offer() bool {
	h.asked.Store(true)
	return h.offered.Load()
}

// watched yields the same changes, and heeds h between them.
func (f *folder) watched(ctx context.Context, changes iter.Seq2[crdt.Doc, error], h *Headway) iter.Seq2[crdt.Doc, error] {
	if h == nil {
		return changes
	}
	return func(yield func(crdt.Doc, error) bool) {
		blocks, count := f.blocks, 0
		h.blocks.Store(int64(len(blocks)) + 1)
		for change, err := range changes {
			if count++; err == nil && count%docsPerLook == 0 {
				h.passed.Store(int64(findBlock(blocks, change.Key)))
				err = f.heed(ctx, h)
			}
			if !yield(change, err) {
				return
			}
		}
		h.passed.Store(h.blocks.Load())
	}
}

func (f *folder) heed(ctx context.Context, h *Headway) error {
	if h.asked.Load() && !h.offered.Load() {
		if err := f.offerFinished(); err != nil {
			return err
		}
		h.offered.Store(true)
	}
	for h.Sleep != nil && h.held.Load() && ctx.Err() == nil {
		h.Sleep(heldLookEvery)
	}
	return nil
}

// offerFinished ends the packs that it offers, since another snapshot may come to own them.
func (f *folder) offerFinished() error {
	if err := f.job.sync(); err != nil {
		return err
	}
	for _, w := range f.job.writers() {
		if err := w.finish(); err != nil {
			return err
		}
	}
	finished, _ := f.layout.group(gather(append(slices.Clip(f.gathered), f.out)...))
	f.job.offer(new(*f.child), f.dictionaries, finished)
	return nil
}
