package snapshot

import (
	"context"
	"iter"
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
	// txns and changes are what the fold is expected to have. Of the first, resumed need not be judged again.
	txns, resumed, changes atomic.Int64
	judged, claims         atomic.Int64 // its replay's work, and the changes of claims that it has passed
	held                   atomic.Bool
	asked, offered         atomic.Bool
}

const (
	// A fold looks at its Headway once in so many documents, and this often while it is held.
	docsPerLook, heldLookEvery = 64, 50 * time.Millisecond
)

// Expect says about how many changes the fold has, how many transactions those make, and how many of these its [Start] has judged. It may be called on nil.
func (h *Headway) Expect(changes, txns, resumed int) {
	if h != nil {
		h.changes.Store(int64(changes))
		h.txns.Store(int64(txns))
		h.resumed.Store(int64(resumed))
	}
}

// To judge a transaction takes about as long as to fold so many changes.
const changesPerTxn = 4

// Share is how much of its work the fold has done, from 0 to 1. It first judges. It then goes by how much of the
// parent it has passed, or of the changes if claims show that to be more: they may all lie among a few of the parent's keys.
func (h *Headway) Share() float64 {
	shareOf := func(done, all int64) float64 { return float64(min(done, all)) / float64(max(all, 1)) }
	toJudge := max(0, h.txns.Load()-h.resumed.Load())
	judging := shareOf(changesPerTxn*toJudge, changesPerTxn*toJudge+h.changes.Load())
	if h.blocks.Load() == 0 {
		return judging * shareOf(h.judged.Load(), crdt.WorkPerTxn*toJudge)
	}
	const claimsOfAll = 0.9 // the rest is their records, and the parent's other blocks
	return judging + (1-judging)*max(shareOf(h.passed.Load(), h.blocks.Load()), claimsOfAll*shareOf(h.claims.Load(), h.changes.Load()))
}

// heedJudge is for while the fold judges. It may be called on nil.
func (h *Headway) heedJudge(ctx context.Context, work int) error {
	if h != nil {
		h.judged.Store(int64(work))
		h.wait(ctx)
	}
	return ctx.Err()
}

// judgeAfresh may be called on nil.
func (h *Headway) judgeAfresh() {
	if h != nil {
		h.resumed.Store(0)
	}
}

func (h *Headway) wait(ctx context.Context) {
	for h.Sleep != nil && h.held.Load() && ctx.Err() == nil {
		h.Sleep(heldLookEvery)
	}
}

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
		blocks, count, claims := f.blocks, 0, int64(0)
		h.blocks.Store(int64(len(blocks)) + 1)
		for change, err := range changes {
			for i := 0; i < len(change.Entries) && change.Entries[i].Kind == crdt.Claim; i++ {
				claims++
			}
			if count++; err == nil && count%docsPerLook == 0 {
				h.passed.Store(int64(findBlock(blocks, change.Key)))
				h.claims.Store(claims)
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
	h.wait(ctx)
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
	finished, _ := f.layout.group(f.gathered.copyWith(f.out))
	f.job.offer(new(*f.child), f.dictionaries, finished)
	return nil
}
