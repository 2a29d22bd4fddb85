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
		err = errors.Join(err, s.mendFromTwins(ctx, snap), snap.Verify(ctx))
	}
	return errors.Join(err, s.verifySmallFiles(), s.verifyOwnLog(ctx))
}

// TendTwins gives the snapshot a second copy on this disk, and mends any known damage from that.
// It is for a depot that is the whole swarm, and so has nobody to fetch from.
func (s *Store) TendTwins(ctx context.Context) error {
	snap := s.Snapshot()
	if snap == nil {
		return nil
	}
	defer snap.Close()
	err := s.shelf.Twin(ctx, snap)
	if s.noticeDamage(snap) {
		err = errors.Join(err, s.mendFromTwins(ctx, snap))
	}
	return err
}

func (s *Store) mendFromTwins(ctx context.Context, snap *snapshot.Snapshot) error {
	if !s.shelf.HasTwins() {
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
	if s.failed() != nil || s.superblock().manifest == nil {
		return nil
	}
	_, damage, err := loadSuperblock(s.cfg.FS, s.cfg.Name)
	var adoptionDamage error
	s.savedAdoption, adoptionDamage = s.files.checkAdoption(s.cfg.FS)
	return errors.Join(
		s.renewIfDamaged("the file that names the epoch", adoptionDamage),
		s.renewIfDamaged("a superblock", cmp.Or(damage, err)),
		s.renewIfDamaged("the receipts", s.receipts.Verify()),
		s.renewIfDamaged("the log", checkLengths(s.cfg.FS, segmentNames(s.log.number), s.log.durable())),
	)
}

func (s *Store) renewIfDamaged(part string, err error) error {
	if !errors.Is(err, vfs.ErrDamaged) {
		return err
	}
	s.damageAlarm(part, err)
	s.renewDue.Store(true)
	return nil
}

// verifyOwnLog lets checkpoints in between the files, of which a long outage leaves many.
func (s *Store) verifyOwnLog(ctx context.Context) error {
	for i := 0; ctx.Err() == nil; i++ {
		if more, err := s.verifyOwnFile(i); !more || err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *Store) verifyOwnFile(i int) (exists bool, err error) {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	if i >= len(s.files.own) {
		return false, nil
	}
	f := &s.files.own[i]
	_, found, err := f.read(s.cfg.FS, &s.files.folder)
	if err != nil {
		return true, err
	}
	return true, s.reportOwnFile(f, found)
}

// Damage reports which parts need repair. A snapshot is repaired by fetching
// and swapping to it again, and the overlay by [Store.DropDamage].
func (s *Store) Damage() (snapshot, overlay bool) {
	s.mu.Lock()
	snap, hasEpoch := s.snapshot, s.shown.manifest != nil
	s.mu.Unlock()
	return hasEpoch && (snap == nil || s.noticeDamage(snap)), s.overlay.Damaged()
}

// LacksSnapshot reports that the adopted snapshot would not open, and that no other has taken its place.
func (s *Store) LacksSnapshot() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown.manifest != nil && s.snapshot == nil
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
	s.files.flushed = nil
	if err := s.amendSuperblock(func(b *superblock) { b.fallBehind(held) }); err != nil {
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
	r := newRecovery()
	r.made.Raise(clock.Dot{Writer: s.cfg.Writer, Seq: s.seq})
	if err := errors.Join(s.replayOwnLog(r), s.replayOwn(r, inMemory)); err != nil {
		return err
	}
	losses, err := s.finishRecovery(r)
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

// spill moves the overlay's memtables to tables, while nothing is being applied. On a disk that
// takes no tables they stay in memory, for the next checkpoint.
func (s *Store) spill() {
	if err := s.overlay.Spill(context.Background()); err != nil {
		s.cfg.Log.Warn("could not flush the overlay during a repair", "error", err)
	}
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

// takeNewWriter lets writes go on when the present writer's next change would follow a
// hole, or would have the number of a refused one. The caller holds checkpointMu and commitMu.
func (s *Store) takeNewWriter() {
	next := clock.WriterID(s.draw())
	s.cfg.Log.Warn("taking a new writer", "writer", next)
	s.seq = 0
	s.renewDue.Store(true) // the superblock names each segment's writer
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pastWriters = append(s.pastWriters, s.cfg.Writer)
	s.cfg.Writer = next
	s.ownChanges = andAllOf(s.ownChanges, next)
}

// WritersSinceStart lists the present writer, and those that it has replaced since the store was opened.
func (s *Store) WritersSinceStart() []clock.WriterID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return append(slices.Clip(s.pastWriters), s.cfg.Writer)
}

// fallBehind notes that changes up to floor are gone. A nil floor is unknown.
func (b *superblock) fallBehind(floor clock.Vector) {
	earlierFloorKnown := b.behind == notBehind || len(b.floor) > 0
	if floor != nil && earlierFloorKnown {
		floor.Merge(b.floor)
		b.floor = floor
	} else {
		b.floor = nil
	}
	if b.behind == notBehind {
		b.behind = behindRepairing
	}
}

// Behind is [ErrJoining] or [ErrRepairing] while the store turns clients away
// for lack of changes. Regained says that it is known to have them all by now;
// otherwise the owner must judge from its peers. Either way it ends with
// [Store.Resume].
func (s *Store) Behind() (regained bool, why error) {
	a := s.superblock()
	return a.behind != notBehind && len(a.floor) > 0 && s.Clock().Includes(a.floor), a.behind.err()
}

// Resume lets clients in, once what was fetched for them is durable.
func (s *Store) Resume() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	if failure := s.Health().Failure; failure != nil {
		return failure
	}
	if err := s.log.sync(); err != nil {
		return s.fail(s.log.number, err)
	}
	s.reportShortfall()
	return s.amendSuperblock(func(b *superblock) {
		b.behind = notBehind
		b.floor = nil
	})
}

// reportShortfall counts the changes that a repair ends without, if it knows what was held.
func (s *Store) reportShortfall() {
	held, missing := s.Clock(), clock.Seq(0)
	for w, last := range s.superblock().floor.Beyond(held) {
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
	s.shown.behind = behindJoining
	s.renewDue.Store(true)
}

// SetWaived records, durably, whether this disk serves on an operator's word, without having caught up.
func (s *Store) SetWaived(waived bool) error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	return s.amendSuperblock(func(b *superblock) { b.waived = waived })
}

// Waived is what [Store.SetWaived] last recorded.
func (s *Store) Waived() bool { return s.superblock().waived }
