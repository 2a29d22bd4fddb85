package store

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
)

// HasUnread reports that [Store.Reread] has something to try.
func (s *Store) HasUnread() bool { return s.files.HasUnread.Load() || s.overlay.HasRefused() }

// Refusing reports that the disk would not read some of that, when it was last tried.
func (s *Store) Refusing() bool { return s.files.Refusing.Load() }

// takeBack has the next checkpoint save writes that have turned up, and returns their spans.
func (s *Store) takeBack(records []commitlog.Record) []crdt.Span {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	spans := commitlog.TakeBack(records, s.receipts.Add)
	s.own = append(s.own, spans...)
	return spans
}

// Reread tries again the files that could not be read whole, and reports whether they had anything
// new. This node's own writes are added to the stranded ones of their [Loss], for [Store.Release].
func (s *Store) Reread(ctx context.Context) (found bool, err error) {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	s.overlay.RetryRefused()
	got, err := s.files.ReadKept(s.Clock(), s.givenUpTest(ctx))
	if err != nil {
		return false, err
	}
	own, ownLeft, err := s.files.RereadOwnLog(s.Clock)
	if err != nil {
		return false, err
	}
	s.files.Refusing.Store(got.Left || ownLeft)
	for _, span := range got.Peers {
		if span.From > s.Seq(span.Writer) {
			got.Whole, got.Left = nil, true
		} else if err := s.Apply([]crdt.Span{span}); err != nil {
			return true, err
		} else {
			found = true
		}
	}
	got.Own = slices.DeleteFunc(got.Own, func(rec commitlog.Record) bool { return s.superblock().Losses.AreStranded(rec.Spans) })
	own = append(own, s.takeBack(got.Own)...)
	found = found || len(own) > 0
	s.strand(own)
	if found || len(got.Whole) > 0 {
		if err := s.checkpointLocked(ctx); err != nil {
			return found, err
		}
	}
	if len(got.Whole) > 0 {
		if err := s.files.SaveGivenUp(commitlog.InOrder(got.Late)); err != nil {
			return found, err
		}
	}
	for _, name := range got.Whole {
		s.cfg.Log.Warn("a file that was kept has now been read whole", "file", name)
		if err := s.cfg.FS.Remove(name); err != nil {
			return found, err
		}
	}
	for i := 0; i < len(got.Spent) && err == nil && !found; i++ {
		err = vfs.Discard(s.cfg.FS, got.Spent[i])
	}
	s.files.HasUnread.Store(got.Left || ownLeft || found || err != nil)
	return found, err
}

// strand adds spans to their writers' losses. The caller holds checkpointMu.
func (s *Store) strand(spans []crdt.Span) {
	s.files.Skips.Note(spans)
	losses := slices.Clone(s.superblock().Losses)
	for i := range losses {
		losses[i].Stranded = slices.Clone(losses[i].Stranded)
	}
	for _, span := range spans {
		i := slices.IndexFunc(losses, func(l commitlog.Loss) bool { return l.Writer == span.Writer })
		if i < 0 { // an operator has cleared it meanwhile
			i = len(losses)
			losses = append(losses, commitlog.Loss{Writer: span.Writer, Round: s.draw(), Sent: s.Seq(span.Writer), Found: s.cfg.Wall().UnixMilli()})
		}
		losses[i].Stranded = append(losses[i].Stranded, span)
		losses[i].Last = max(losses[i].Last, span.To)
	}
	for i := range losses {
		losses[i].Stranded = commitlog.InOrder(losses[i].Stranded)
	}
	s.showLosses(losses)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.ownChanges = s.ownChanges.Clone()
	for _, span := range spans {
		s.ownChanges.Raise(span.Last())
	}
}
