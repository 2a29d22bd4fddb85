package store

import (
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// superblock returns the one that is in force.
func (s *Store) superblock() commitlog.Superblock {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown
}

// saveSuperblock writes b and the present inventory. The caller holds checkpointMu.
func (s *Store) saveSuperblock(b commitlog.Superblock) error { return s.saveBy(s.files.Save, b) }

func (s *Store) saveBy(save func(commitlog.Superblock, *commitlog.Segment) error, b commitlog.Superblock) error {
	if next := s.adopted; next.Manifest != nil {
		b = b.On(next.ID, next.Manifest) // the swap may be yet to come, and the disk must not go back
	}
	if b.Manifest == nil {
		return nil // an empty disk has nothing to remember
	}
	return save(b, s.log)
}

// amendSuperblock changes anything in the superblock but its epoch, on disk first.
// The caller holds checkpointMu.
func (s *Store) amendSuperblock(amend func(*commitlog.Superblock)) error {
	b := s.superblock()
	was := b.Behind
	amend(&b)
	if err := s.saveSuperblock(b); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.Behind != was { // or it might undo a [Store.JoinAgain] that came meanwhile
		s.shown.Behind = b.Behind
	}
	s.shown.Waived = b.Waived
	s.shown.Floor = b.Floor
	s.shown.Losses = b.Losses
	return nil
}

// Epoch returns the adopted epoch and its manifest, which is nil on an empty disk.
func (s *Store) Epoch() (epoch.ID, *snapshot.Manifest) {
	b := s.superblock()
	return b.Manifest.Epoch(b.ID), b.Manifest
}

// errBehind is why clients are turned away, if they are.
func errBehind(why commitlog.Behind) error {
	return [...]error{commitlog.NotBehind: nil, commitlog.Joining: ErrJoining, commitlog.Repairing: ErrRepairing}[why]
}
