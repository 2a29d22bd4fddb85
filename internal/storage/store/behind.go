package store

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
)

// Behind is [ErrJoining] or [ErrRepairing] while the store turns clients away
// for lack of changes. Regained says that it is known to have them all by now;
// otherwise the owner must judge from its peers. Either way it ends with
// [Store.Resume].
func (s *Store) Behind() (regained bool, why error) {
	a := s.superblock()
	return a.Behind != commitlog.NotBehind && len(a.Floor) > 0 && s.Includes(a.Floor), errBehind(a.Behind)
}

// Resume lets clients in, once what was fetched for them is durable.
func (s *Store) Resume() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	if failure := s.Failure(); failure != nil {
		return failure
	}
	if err := s.log.Sync(); err != nil {
		return s.fail(s.log.Number, err)
	}
	s.reportShortfall()
	return s.amendSuperblock(func(b *commitlog.Superblock) {
		b.Behind = commitlog.NotBehind
		b.Floor = nil
	})
}

// reportShortfall counts the changes that a repair ends without, if it knows what was held.
func (s *Store) reportShortfall() {
	held, missing := s.Clock(), clock.Seq(0)
	for w, last := range s.superblock().Floor.Beyond(held) {
		missing += last - held[w]
	}
	if missing > 0 {
		s.Raise(api.Alarmf(api.AlarmChangesMissing, "%d changes that this node held were damaged, and no depot in touch has given them back. Any that no other depot has are gone", missing))
	}
}

// JoinAgain turns clients away from now on, as on an empty disk. It is for a disk that has
// proved to be an old copy. It does no I/O: the checkpoint that it makes due records it.
func (s *Store) JoinAgain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.shown.Behind = commitlog.Joining
	s.files.RenewDue.Store(true)
}

// SetWaived records, durably, whether this disk serves on an operator's word, without having caught up.
func (s *Store) SetWaived(waived bool) error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	return s.amendSuperblock(func(b *commitlog.Superblock) { b.Waived = waived })
}

// Waived is what [Store.SetWaived] last recorded.
func (s *Store) Waived() bool { return s.superblock().Waived }

// Falls rises as [Repairs.DropDamage] begins, and again as it ends. So if it is the same after a
// [Store.Sync] as before a look at the clock, what was seen then is on the disk.
func (s *Store) Falls() uint64 { return s.falls.Load() }
