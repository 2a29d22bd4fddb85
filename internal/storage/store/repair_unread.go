package store

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
)

// HasUnread reports that [Repairs.Reread] has something to try.
func (r *Repairs) HasUnread() bool { return r.files.HasUnread.Load() || r.store.overlay.HasRefused() }

// Refusing reports that the disk would not read some of that, when it was last tried.
func (r *Repairs) Refusing() bool { return r.files.Refusing.Load() }

// takeBack has the next checkpoint save writes that have turned up, and returns their spans.
func (r *Repairs) takeBack(records []commitlog.Record) []crdt.Span {
	r.store.commitMu.Lock()
	defer r.store.commitMu.Unlock()
	spans := commitlog.TakeBack(records, r.store.receipts.Add, r.store.records)
	r.store.own = append(r.store.own, spans...)
	return spans
}

// Reread tries again the files that could not be read whole, and reports whether they had anything
// new. This node's own writes are added to the stranded ones of their [Loss], for [Repairs.Release].
func (r *Repairs) Reread(ctx context.Context) (found bool, err error) {
	r.store.checkpointMu.Lock()
	defer r.store.checkpointMu.Unlock()
	r.store.overlay.RetryRefused()
	got, err := r.files.ReadKept(r.store.Clock(), r.givenUpTest(ctx))
	if err != nil {
		return false, err
	}
	own, ownLeft, err := r.files.RereadOwnLog(r.store.Clock)
	if err != nil {
		return false, err
	}
	r.files.Refusing.Store(got.Left || ownLeft)
	for _, span := range got.Peers {
		if span.From > r.store.Seq(span.Writer) {
			got.Whole, got.Left = nil, true
		} else if err := r.store.Apply([]crdt.Span{span}); err != nil {
			return true, err
		} else {
			found = true
		}
	}
	got.Own = slices.DeleteFunc(got.Own, func(rec commitlog.Record) bool { return r.store.superblock().Losses.AreStranded(rec.Spans) })
	own = append(own, r.takeBack(got.Own)...)
	found = found || len(own) > 0
	r.strand(own)
	if found || len(got.Whole) > 0 {
		if err := r.store.checkpointLocked(ctx); err != nil {
			return found, err
		}
	}
	if len(got.Whole) > 0 {
		if err := r.files.SaveGivenUp(commitlog.InOrder(got.Late)); err != nil {
			return found, err
		}
	}
	for _, name := range got.Whole {
		r.store.cfg.Log.Warn("a file that was kept has now been read whole", "file", name)
		if err := r.store.cfg.FS.Remove(name); err != nil {
			return found, err
		}
	}
	for i := 0; i < len(got.Spent) && err == nil && !found; i++ {
		err = vfs.Discard(r.store.cfg.FS, got.Spent[i])
	}
	r.files.HasUnread.Store(got.Left || ownLeft || found || err != nil)
	return found, err
}

// strand adds spans to their writers' losses. The caller holds checkpointMu.
func (r *Repairs) strand(spans []crdt.Span) {
	r.files.Skips.Note(spans)
	losses := slices.Clone(r.store.superblock().Losses)
	for i := range losses {
		losses[i].Stranded = slices.Clone(losses[i].Stranded)
	}
	for _, span := range spans {
		i := slices.IndexFunc(losses, func(l commitlog.Loss) bool { return l.Writer == span.Writer })
		if i < 0 { // an operator has cleared it meanwhile
			i = len(losses)
			losses = append(losses, commitlog.Loss{Writer: span.Writer, Round: r.store.draw(), Sent: r.store.Seq(span.Writer), Found: r.store.cfg.Wall().UnixMilli()})
		}
		losses[i].Stranded = append(losses[i].Stranded, span)
		losses[i].Last = max(losses[i].Last, span.To)
	}
	for i := range losses {
		losses[i].Stranded = commitlog.InOrder(losses[i].Stranded)
	}
	r.store.showLosses(losses)

	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	r.store.ownChanges = r.store.ownChanges.Clone()
	for _, span := range spans {
		r.store.ownChanges.Raise(span.Last())
	}
}
