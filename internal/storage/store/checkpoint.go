package store

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/ledger"
	"github.com/tidewater-freight/tideline/internal/storage/wal"
)

// frozen is what has been set aside, for a checkpoint to make durable.
type frozen struct {
	segment uint64 // the last of those that hold it
	own     []crdt.Span
}

// CheckpointDue reports whether the log has failed, or a memtable must be flushed.
func (s *Store) CheckpointDue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.failure != nil || (s.overlay.Full() || s.overlay.Stats().Frozen > 0) && !s.flushCanWait()
}

// Checkpoint moves all that the log holds to the overlay's tables, the ledger
// and the receipt files, and deletes the log. It stops writers for one fsync.
// After an error, call it again.
func (s *Store) Checkpoint(ctx context.Context) error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	rested := s.takeRespite(false)
	// The anchor goes first: it may record damage, of which a flush wipes the signs.
	if s.anchorStale {
		a := s.anchored()
		if err := a.save(s.cfg.FS); err != nil {
			return err
		}
		s.anchorStale = false
	}
	// What a failed call left comes next, or each try would freeze one more memtable.
	if !rested {
		if err := s.flush(ctx); err != nil {
			return err
		}
	}
	if err := s.freeze(); err != nil {
		return err
	}
	return s.flush(ctx)
}

// freeze starts a new segment and a new memtable, at the same point.
func (s *Store) freeze() error {
	old, segment := s.log, s.segment
	next, err := wal.Create(s.cfg.FS, segmentName(segment+1))
	if err != nil {
		return err
	}
	if old != nil {
		_ = old.Sync() // the bulk of it, before writers wait; Close repeats any error
	}
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	s.applyMu.Lock()
	s.overlay.Freeze(segment)
	s.receipts.Freeze(segment)
	if s.unflushed == nil {
		s.unflushed = new(frozen)
	}
	*s.unflushed = frozen{segment, append(s.unflushed.own, s.own...)}
	s.log, s.segment, s.own = next, segment+1, nil
	s.applyMu.Unlock()
	// The next write may build on a remote change at the end of the old segment.
	if old != nil {
		if err := old.Close(); err != nil {
			_ = s.fail(segment, err) // the flush that follows is the cure
		}
	}
	return nil
}

func (s *Store) flush(ctx context.Context) error {
	f := s.unflushed
	if f == nil {
		return nil
	}
	a := s.anchored()
	cut := a.cut()
	f.own = slices.DeleteFunc(f.own, func(span crdt.Span) bool { return span.To <= cut[span.Writer] })
	if err := ledger.Add(s.cfg.FS, f.own); err != nil {
		return err
	}
	f.own = nil
	if err := s.receipts.Save(); err != nil {
		return err
	}
	_, err := s.overlay.Flush(ctx)
	if errors.Is(err, vfs.ErrDamaged) { // the new table read back wrong, and writers may be waiting for room
		_, err = s.overlay.Flush(ctx)
	}
	if err != nil {
		return err
	}
	if err := s.dropSegments(f.segment); err != nil {
		return err
	}
	s.unflushed = nil
	s.receipts.Expire()
	return ledger.Trim(s.cfg.FS, cut)
}

// dropSegments deletes the log through last, and so ends any failure in it.
//
// A failed segment must be durably gone before its numbers are used again. The
// overlay's log position is not enough to keep a restart from reading it: damage may
// take the log position, and a repair drops the memtable that would have raised it.
func (s *Store) dropSegments(last uint64) error {
	segments, err := listSegments(s.cfg.FS)
	for i := 0; err == nil && i < len(segments) && segments[i] <= last; i++ {
		err = s.cfg.FS.Remove(segmentName(segments[i]))
	}
	if err == nil {
		err = s.cfg.FS.SyncDir(logDir)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && s.failedIn <= last {
		s.failure = nil
	}
	return err
}

// MergeDue reports whether the overlay has too many tables, or old history.
func (s *Store) MergeDue() bool { return s.overlay.NeedsMerge() }

// HoldsOldHistory reports whether the overlay's size still counts changes that the epoch has folded.
func (s *Store) HoldsOldHistory() bool { return s.overlay.HoldsOldHistory() }

// Merge tidies the overlay's tables. It may run beside a checkpoint.
func (s *Store) Merge(ctx context.Context) error { return s.overlay.Merge(ctx) }
