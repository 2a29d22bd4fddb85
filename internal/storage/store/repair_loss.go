package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
)

// Loss says what damage has taken of one of this node's writers. It counts changes, of
// which a write has one, and a batch one for each edit.
type Loss struct {
	Writer clock.WriterID
	// Round changes whenever earlier answers from the members have ceased to count.
	Round uint64
	Found time.Time
	// Lost changes have no copy here. The number falls if peers turn out to have some.
	Lost uint64
	// MaybeMore means that the writer's last changes may be gone without trace.
	MaybeMore bool
	// Stranded changes are sound, but follow a lost one.
	Stranded uint64
	// Held is the writer's last change that the store holds.
	Held clock.Seq
	// Releasable means that the first hole has closed, and [Repairs.Release] is due.
	Releasable bool
}

// Losses describes the losses that have not been forgotten. It does no I/O.
func (r *Repairs) Losses() []Loss {
	var all []Loss
	for _, l := range r.store.superblock().Losses {
		held := r.store.Seq(l.Writer)
		out := Loss{Writer: l.Writer, Round: l.Round, Found: time.UnixMilli(l.Found).UTC(), MaybeMore: l.Unsure, Held: held}
		for _, span := range l.Stranded {
			out.Stranded += r.store.CountChanges(l.Writer, max(span.From, held), span.To)
		}
		// A writer's first change only says what node it belongs to.
		out.Lost = r.store.CountChanges(l.Writer, max(held, 1), l.Last) - out.Stranded
		for _, h := range l.Filled {
			out.Lost += r.store.CountChanges(l.Writer, max(h.From, 1), min(h.To, held))
		}
		out.Releasable = len(l.Stranded) > 0 && l.Stranded[0].From <= held
		all = append(all, out)
	}
	return all
}

// ErrInCandidate means that a vote has yet to decide whether some lost changes come back.
var ErrInCandidate = errors.New("a candidate for the next epoch holds more of the writer's changes")

// CheckCandidates returns [ErrInCandidate] if a snapshot on this disk goes beyond the given change.
// A node may have folded its own changes before it lost them, and others may have fetched the result.
func (r *Repairs) CheckCandidates(held clock.Dot) error {
	for _, id := range r.store.shelf.Held() {
		snap, err := r.store.shelf.Open(id)
		if vfs.MissingOrDamaged(err) {
			continue
		} else if err != nil {
			return err
		}
		hasMore := snap.Manifest().Cut[held.Writer] > held.Seq
		snap.Close()
		if hasMore {
			return ErrInCandidate
		}
	}
	return nil
}

const releasedAtOnce = 16

var errLossChanged = errors.New("more damage has been found meanwhile")

// Release applies the stranded changes that no longer follow a hole. With fill, it first
// gives up the changes in the writer's holes. The caller should first have asked the other members, in this
// round, whether they hold more of the writer than [Loss.Held].
func (r *Repairs) Release(of Loss, fill bool) error {
	if fill {
		if err := r.CheckCandidates(clock.Dot{Writer: of.Writer, Seq: r.store.Seq(of.Writer)}); err != nil {
			return err
		}
	}
	return r.release(of, fill)
}

// GiveUp is [Repairs.Release] with fill, for a caller that has waited long enough. If a vote
// that is still open brings the lost changes back, its epoch overrules this.
func (r *Repairs) GiveUp(of Loss) error { return r.release(of, true) }

func (r *Repairs) release(of Loss, fill bool) error {
	r.store.checkpointMu.Lock()
	defer r.store.checkpointMu.Unlock()
	losses := slices.Clone(r.store.superblock().Losses)
	i := slices.IndexFunc(losses, func(l commitlog.Loss) bool { return l.Writer == of.Writer && l.Round == of.Round })
	reached := r.store.Seq(of.Writer)
	if i < 0 || reached < of.Held {
		return errLossChanged
	}
	l := &losses[i]
	var spans []crdt.Span
	released, voided := 0, false
	for _, span := range l.Stranded {
		if span.From > reached {
			if !fill {
				break
			}
			spans = append(spans, crdt.Filler(l.Writer, reached, span.From))
			r.store.cfg.Log.Warn("filling a hole that no member can supply", "after", clock.Dot{Writer: l.Writer, Seq: reached}, "through", clock.Dot{Writer: l.Writer, Seq: span.From})
			l.NoteFilled(commitlog.Hole{From: reached, To: span.From})
			voided = r.store.receipts.Void(l.Writer, reached, span.From) || voided
		}
		spans = append(spans, span)
		reached = max(reached, span.To)
		released++
	}
	// Once a hole is filled, the clock no longer shows that the writes in it are gone.
	if voided {
		if err := r.store.checkpointLocked(context.Background()); err != nil {
			return err
		}
	}
	// Peers may get these changes as soon as they show, so that is recorded first.
	l.Sent = max(l.Sent, reached)
	if err := r.store.amendSuperblock(func(b *commitlog.Superblock) { b.Losses = losses }); err != nil {
		return err
	}
	for some := range slices.Chunk(spans, releasedAtOnce) {
		var err error
		if r.store.overlay.Full() { // all of them may fit neither in memory, nor in one run
			err = r.store.checkpointLocked(context.Background())
		}
		if err == nil {
			err = r.store.Apply(some)
		}
		if err != nil {
			return fmt.Errorf("release stranded changes: %w", err)
		}
	}
	losses = slices.Clone(losses)
	losses[i].Stranded = l.Stranded[released:]
	r.store.showLosses(losses)
	return nil
}

// Forget drops the record of a loss that has no stranded changes left.
func (r *Repairs) Forget(of Loss) error {
	r.store.checkpointMu.Lock()
	defer r.store.checkpointMu.Unlock()
	losses := slices.Clone(r.store.superblock().Losses)
	i := slices.IndexFunc(losses, func(l commitlog.Loss) bool { return l.Writer == of.Writer && l.Round == of.Round })
	if i < 0 || len(losses[i].Stranded) > 0 {
		return errLossChanged
	}
	r.files.Disown(of.Writer, r.store.Seq(of.Writer))
	return r.store.amendSuperblock(func(b *commitlog.Superblock) { b.Losses = slices.Delete(losses, i, i+1) })
}
