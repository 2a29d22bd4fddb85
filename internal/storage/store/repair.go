package store

import (
	"context"
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Verify reads the snapshot and the overlay in full. What it finds shows in
// [Store.Damage] too.
func (s *Store) Verify(ctx context.Context) error {
	err := s.overlay.Verify(ctx)
	if snap := s.Snapshot(); snap != nil {
		defer snap.Close()
		err = errors.Join(err, snap.Verify(ctx))
	}
	return err
}

// Damage reports which parts need repair. A snapshot is repaired by fetching
// and swapping to it again, and the overlay by [Store.DropDamage].
func (s *Store) Damage() (snapshot, overlay bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.anchor.manifest != nil && (s.snapshot == nil || s.snapshot.Damaged()), s.overlay.Damaged()
}

// DropDamage cuts the overlay back to a sound point, and restores this node's
// own changes from the ledger. The clock falls, so peers will send the rest
// again. Until they have, the store is [Store.Behind].
func (s *Store) DropDamage() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	s.applyMu.Lock()
	defer s.applyMu.Unlock()

	a := s.anchored()
	a.fallBehind(s.Clock())
	if err := s.setAnchor(a); err != nil {
		return err
	}
	if s.overlay.Damaged() {
		s.alarm("part of the overlay was damaged on disk; it is being fetched from peers. Check this depot's disk")
		if err := s.overlay.Truncate(); err != nil {
			return err
		}
	}
	err := s.replayLedger()
	if s.unflushed != nil {
		err = errors.Join(err, s.replay(s.unflushed.own))
	}
	return errors.Join(err, s.replay(s.own))
}

// fallBehind notes that changes up to floor are lost. A nil floor is unknown.
func (a *anchor) fallBehind(floor clock.Vector) {
	if floor != nil && (a.behind == notBehind || len(a.floor) > 0) {
		floor.Merge(a.floor)
		a.floor = floor
	} else {
		a.floor = nil
	}
	if a.behind == notBehind {
		a.behind = behindRepairing
	}
}

// Behind is [ErrJoining] or [ErrRepairing] while the store turns clients away
// for lack of changes. Regained says that it is known to have them all by now;
// otherwise the owner must judge from its peers. Either way it ends with
// [Store.Resume].
func (s *Store) Behind() (regained bool, why error) {
	a := s.anchored()
	return a.behind != notBehind && len(a.floor) > 0 && s.Clock().Includes(a.floor), a.behind.err()
}

// Resume lets clients in, once what was fetched for them is durable.
func (s *Store) Resume() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	if failure := s.Health().Failure; failure != nil {
		return failure
	}
	if err := s.log.Sync(); err != nil {
		return s.fail(s.segment, err)
	}
	a := s.anchored()
	a.behind, a.floor = notBehind, nil
	return s.setAnchor(a)
}

// setAnchor changes the anchor, on disk first. The caller holds checkpointMu.
func (s *Store) setAnchor(a anchor) error {
	if err := a.save(s.cfg.FS); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.anchor, s.anchorStale = a, false
	return nil
}
