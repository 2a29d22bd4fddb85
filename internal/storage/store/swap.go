package store

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Adopt makes a committed epoch the one that this disk restarts on. Readers and
// writers go on undisturbed with the old view until [Store.Swap], which must
// follow before another is adopted.
//
// Nothing needs to be replayed first. The log and the overlay mean the same on
// either epoch, so a crash on either side of this step loses nothing.
func (s *Store) Adopt(snap *snapshot.Snapshot) error {
	if err := s.Repairs.saveOverruled(context.Background(), snap); err != nil {
		return err
	}
	found, err := s.listDropped(context.Background(), snap)
	if err != nil {
		return err
	}
	s.rules.lookIn(snap)
	s.saveRestatements(context.Background(), snap)
	// If this fails, the first view after the swap does the work instead.
	_ = s.judge.Prepare(context.Background(), snap, s.overlay)
	if err := s.restartOn(snap); err != nil {
		return err
	}
	if found != (finding{}) {
		s.finding.Store(&found)
	}
	s.judge.KeepUp(snap, s.overlay) // saving may have waited for a long flush
	s.holdUntilSwap()
	return nil
}

func (s *Store) restartOn(snap *snapshot.Snapshot) error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	next := s.superblock().On(snap.ID(), snap.Manifest())
	if err := s.files.Save(next, s.log); err != nil {
		return err
	}
	s.adopted = next
	return nil
}

// IsApplying reports whether [Store.Swap] would have to wait for peers' changes, which may take a long judgement.
func (s *Store) IsApplying() bool {
	if !s.applyMu.TryLock() {
		return true
	}
	s.applyMu.Unlock()
	return false
}

// AwaitApplying waits for those changes, and then judges them on an adopted snapshot too. Otherwise
// the first view after the swap would, while every client waited.
func (s *Store) AwaitApplying(adopted *snapshot.Snapshot) {
	s.applyMu.Lock()
	s.applyMu.Unlock() //nolint:staticcheck // it only waits
	s.judge.KeepUp(adopted, s.overlay)
}

// Swap shows an adopted snapshot, which the store takes over, and returns how
// long writers were held up. It does no I/O, and its cost does not depend on how
// many changes the overlay carries across.
func (s *Store) Swap(snap *snapshot.Snapshot) (pause time.Duration) {
	s.applyMu.Lock()
	advance := s.overlay.PrepareAdvance(snap.Manifest().Cut)
	s.mu.Lock()
	start, old := s.cfg.Now(), s.snapshot
	s.shown = s.shown.On(snap.ID(), snap.Manifest())
	s.snapshot = snap
	s.overlay.SetEpoch(snap.ID())
	advance()
	s.mu.Unlock()
	s.applyMu.Unlock()
	pause = s.cfg.Now().Sub(start)
	s.rules.touch(false)
	s.recent.Clear()
	s.restating.swapped(nil)
	s.oversized.Include(snap.Manifest().Oversized)
	if old != nil {
		s.Repairs.noticeDamage(old)
		old.Close()
	}
	s.Repairs.snapshotAlarmed.Store(false)
	return pause
}

// Snapshot returns the adopted snapshot, which the caller must close, or nil.
func (s *Store) Snapshot() *snapshot.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.snapshot == nil {
		return nil
	}
	return s.snapshot.Retain()
}
