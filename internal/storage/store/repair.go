package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Verify reads all that the store has on disk. Damage to the snapshot or the overlay
// is an error, and shows in [Store.Damage] too. The store mends other files by itself.
func (s *Store) Verify(ctx context.Context) error {
	s.judge.RedoIfSpoilt()
	err := s.overlay.Verify(ctx)
	if s.overlay.ListRenewed() {
		s.damageAlarm("the overlay's list of tables", vfs.ErrDamaged)
	}
	if s.cfg.Partial != nil {
		err = errors.Join(err, s.cfg.Partial.Verify(ctx))
	}
	if snap := s.Snapshot(); snap != nil {
		defer snap.Close()
		err = errors.Join(err, s.mendFromMirrors(ctx, snap), snap.Verify(ctx))
	}
	return errors.Join(err, s.verifySmallFiles(), s.verifyOwnLog(ctx))
}

// TendMirrors gives the snapshot a second copy on this disk, and mends any known damage from that.
// It is for a depot that is the whole swarm, and so has nobody to fetch from.
func (s *Store) TendMirrors(ctx context.Context) error {
	snap := s.Snapshot()
	if snap == nil {
		return nil
	}
	defer snap.Close()
	err := s.shelf.Mirror(ctx, snap)
	if s.noticeDamage(snap) {
		err = errors.Join(err, s.mendFromMirrors(ctx, snap))
	}
	return err
}

func (s *Store) mendFromMirrors(ctx context.Context, snap *snapshot.Snapshot) error {
	if !s.shelf.HasMirrors() {
		return nil
	}
	found, err := s.shelf.Mend(ctx, snap)
	if found {
		s.judge.RedoIfSpoilt()
		s.damageAlarm("one copy of the snapshot", vfs.ErrDamaged)
	}
	return err
}

// verifySmallFiles checks the files that the next checkpoint replaces, or can replace from memory.
func (s *Store) verifySmallFiles() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	if s.failed() != nil || s.superblock().Manifest == nil {
		return nil
	}
	_, damage, err := commitlog.LoadSuperblock(s.cfg.FS, s.cfg.Name)
	return errors.Join(
		s.renewIfDamaged("the file that names the epoch", s.files.VerifyAdoption()),
		s.renewIfDamaged("a superblock", cmp.Or(damage, err)),
		s.renewIfDamaged("the receipts", s.receipts.Verify()),
		s.renewIfDamaged("the log", s.files.CheckSegment(s.log)),
	)
}

func (s *Store) renewIfDamaged(part string, err error) error {
	if !errors.Is(err, vfs.ErrDamaged) {
		return err
	}
	s.damageAlarm(part, err)
	s.files.RenewDue.Store(true)
	return nil
}

// verifyOwnLog lets checkpoints in between the files, of which a long outage leaves many.
func (s *Store) verifyOwnLog(ctx context.Context) error {
	for i := 0; ctx.Err() == nil; i++ {
		s.checkpointMu.Lock()
		more, err := s.files.VerifyOwnFile(i)
		s.checkpointMu.Unlock()
		if !more || err != nil {
			return err
		}
	}
	return ctx.Err()
}

// Damage reports which parts need repair. A snapshot is repaired by fetching
// and swapping to it again, and the overlay by [Store.DropDamage].
func (s *Store) Damage() (snapshot, overlay bool) {
	s.mu.Lock()
	snap, hasEpoch := s.snapshot, s.shown.Manifest != nil
	s.mu.Unlock()
	return hasEpoch && (snap == nil || s.noticeDamage(snap)), s.overlay.Damaged()
}

// LacksSnapshot reports that the adopted snapshot would not open, and that no other has taken its place.
func (s *Store) LacksSnapshot() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown.Manifest != nil && s.snapshot == nil
}

// noticeDamage raises an alarm if a read of the snapshot has met damage. The repair
// may take only a moment, and the disk is still suspect after it.
func (s *Store) noticeDamage(snap *snapshot.Snapshot) bool {
	if !snap.Damaged() {
		return false
	}
	if s.snapshotAlarmed.CompareAndSwap(false, true) {
		s.damageAlarm("the snapshot", fmt.Errorf("epoch %s is %w", snap.ID(), vfs.ErrDamaged))
	}
	return true
}

// Falls rises as [Store.DropDamage] begins, and again as it ends. So if it is the same after a
// [Store.Sync] as before a look at the clock, what was seen then is on the disk.
func (s *Store) Falls() uint64 { return s.falls.Load() }

// DropDamage cuts the overlay back to a sound point, and restores this node's
// own changes from the own-writes log. The clock falls, so peers will send the rest
// again. Until they have, the store is [Store.Behind].
func (s *Store) DropDamage() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	s.stopChanges()
	defer s.commitMu.Unlock()
	defer s.applyMu.Unlock()

	s.falls.Add(1)
	defer s.falls.Add(1)

	held := s.Clock()
	s.files.Flushed = nil
	if err := s.amendSuperblock(func(b *commitlog.Superblock) { b.FallBehind(held) }); err != nil {
		return err
	}
	if s.overlay.Damaged() {
		s.Raise(api.Alarm{Code: api.AlarmDamageFound, Text: "part of the overlay was damaged on disk; it is being fetched from peers. Check this depot's disk"})
		s.spill() // so that the memtables are set aside too
		err := s.overlay.Truncate()
		s.judge.Reset()
		if err != nil {
			return err
		}
	}
	inMemory := s.own
	if s.unflushed != nil {
		s.unflushed.clock = nil
		inMemory = slices.Concat(s.unflushed.own, s.own)
	}
	losses, err := s.files.RecoverOwn(s.target(func() error { return nil }), inMemory, s.lastDot())
	if err != nil {
		return err
	}
	s.showLosses(losses)
	if s.Seq(s.cfg.Writer) < s.seq {
		s.takeNewWriter()
		s.TakeOwn() // they are stranded
	}
	return s.saveSuperblock(s.superblock())
}

// SalvageDue reports that sound tables which damage had cut off have something to give back.
func (s *Store) SalvageDue() bool { return s.overlay.SalvageDue() }

// Salvage applies it, as if it came from a peer. Only one call may run at a time.
func (s *Store) Salvage(ctx context.Context) error {
	if failure := s.failed(); failure != nil {
		return failure // there may be no log yet
	}
	return s.overlay.Salvage(ctx, s.applyMakingRoom, func() error { return cmp.Or(s.Sync(), s.failed()) })
}

// applyMakingRoom is for more changes than memory could hold, which come faster than any link would bring them.
func (s *Store) applyMakingRoom(span crdt.Span) error {
	if s.overlay.Full() {
		if err := s.Checkpoint(context.Background()); err != nil {
			return err
		}
	}
	return s.Apply([]crdt.Span{span})
}

// Behind is [ErrJoining] or [ErrRepairing] while the store turns clients away
// for lack of changes. Regained says that it is known to have them all by now;
// otherwise the owner must judge from its peers. Either way it ends with
// [Store.Resume].
func (s *Store) Behind() (regained bool, why error) {
	a := s.superblock()
	return a.Behind != commitlog.NotBehind && len(a.Floor) > 0 && s.Clock().Includes(a.Floor), errBehind(a.Behind)
}

// Resume lets clients in, once what was fetched for them is durable.
func (s *Store) Resume() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	if failure := s.Health().Failure; failure != nil {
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
