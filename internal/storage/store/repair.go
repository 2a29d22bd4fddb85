package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Repairs finds and mends damage while the store runs. It is safe for concurrent use, and takes the store's locks.
// It does nothing by itself. The store's owner asks what is due, and runs that:
//
//	Found by             Shown by        Mended by
//	Verify, or any read  Damage          DropDamage    a bad table or snapshot
//	DropDamage           SalvageDue      Salvage       sound tables that a bad one had cut off
//	Open, DropDamage     Losses          Release       own writes that have no copy left
//	Open, Verify         HasUnread       Reread        pages that the disk would not read
//	Adopt, Reread        MayHaveGivenUp  ListGivenUp   lost writes that have turned up too late
type Repairs struct {
	store *Store
	files *commitlog.Files // the store's, under its checkpointMu

	overruled atomic.Bool // see [Repairs.Overruled]
	// snapshotAlarmed means that an alarm has been raised about the present snapshot.
	snapshotAlarmed atomic.Bool
}

// Damage reports which parts need repair. A snapshot is repaired by fetching
// and swapping to it again, and the overlay by [Repairs.DropDamage].
func (r *Repairs) Damage() (snapshot, overlay bool) {
	r.store.mu.Lock()
	snap, hasEpoch := r.store.snapshot, r.store.shown.Manifest != nil
	r.store.mu.Unlock()
	return hasEpoch && (snap == nil || r.noticeDamage(snap)), r.store.overlay.Damaged()
}

// LacksSnapshot reports that the adopted snapshot would not open, and that no other has taken its place.
func (r *Repairs) LacksSnapshot() bool {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	return r.store.shown.Manifest != nil && r.store.snapshot == nil
}

// noticeDamage raises an alarm if a read of the snapshot has met damage. The repair
// may take only a moment, and the disk is still suspect after it.
func (r *Repairs) noticeDamage(snap *snapshot.Snapshot) bool {
	if !snap.Damaged() {
		return false
	}
	if r.snapshotAlarmed.CompareAndSwap(false, true) {
		r.store.damageAlarm("the snapshot", fmt.Errorf("epoch %s is %w", snap.ID(), vfs.ErrDamaged))
	}
	return true
}

// DropDamage cuts the overlay back to a sound point, and restores this node's
// own changes from the own-writes log. The clock falls, so peers will send the rest
// again. Until they have, the store is [Store.Behind].
func (r *Repairs) DropDamage() error {
	r.store.checkpointMu.Lock()
	defer r.store.checkpointMu.Unlock()
	return r.cutBack(true, func() error {
		if !r.store.overlay.Damaged() {
			return nil
		}
		r.store.Raise(api.Alarm{Code: api.AlarmDamageFound, Text: "part of the overlay was damaged on disk; it is being fetched from peers. Check this depot's disk"})
		r.store.spill() // so that the memtables are set aside too
		defer r.store.judge.Reset()
		return r.store.overlay.Truncate()
	})
}

// DropOthers is [Repairs.DropDamage] for every change beyond the cut that was not made on this disk. None is kept for [Repairs.Salvage].
func (r *Repairs) DropOthers(ctx context.Context) error {
	r.store.checkpointMu.Lock()
	defer r.store.checkpointMu.Unlock()
	if err := r.store.checkpointLocked(ctx); err != nil { // or a restart would find them in the log
		return err
	}
	return r.cutBack(false, func() error {
		defer r.store.judge.Reset()
		return r.store.overlay.Clear()
	})
}

// cutBack has cut take changes from the overlay, and then restores this node's own. ComeBack says whether all the others should.
// The caller holds checkpointMu.
func (r *Repairs) cutBack(comeBack bool, cut func() error) error {
	r.store.stopChanges()
	defer r.store.commitMu.Unlock()
	defer r.store.applyMu.Unlock()

	r.store.falls.Add(1)
	defer r.store.falls.Add(1)

	var held clock.Vector
	if comeBack {
		held = r.store.Clock()
	}
	r.files.Flushed = nil
	if err := r.store.amendSuperblock(func(b *commitlog.Superblock) { b.FallBehind(held) }); err != nil {
		return err
	}
	defer r.store.judge.DiscardUseless() //nolint:errcheck // it leaves nothing whole
	if err := cut(); err != nil {
		return err
	}
	inMemory := r.store.own
	if r.store.unflushed != nil {
		r.store.unflushed.clock = nil
		inMemory = slices.Concat(r.store.unflushed.own, r.store.own)
	}
	losses, err := r.files.RecoverOwn(r.store.target(func() error { return nil }), inMemory, r.store.lastDot())
	if err != nil {
		return err
	}
	r.store.showLosses(losses)
	if r.store.Seq(r.store.cfg.Writer) < r.store.seq {
		r.store.takeNewWriter()
		r.store.TakeOwn() // they are stranded
	}
	return r.store.saveSuperblock(r.store.superblock())
}

// SalvageDue reports that sound tables which damage had cut off have something to give back.
func (r *Repairs) SalvageDue() bool { return r.store.overlay.SalvageDue() }

// Salvage applies it, as if it came from a peer. Only one call may run at a time.
func (r *Repairs) Salvage(ctx context.Context) error {
	if failure := r.store.failed(); failure != nil {
		return failure // there may be no log yet
	}
	return r.store.overlay.Salvage(ctx, r.applyMakingRoom, func() error { return cmp.Or(r.store.Sync(), r.store.failed()) })
}

// applyMakingRoom is for more changes than memory could hold, which come faster than any link would bring them.
func (r *Repairs) applyMakingRoom(span crdt.Span) error {
	if r.store.overlay.Full() {
		if err := r.store.Checkpoint(context.Background()); err != nil {
			return err
		}
	}
	return r.store.Apply([]crdt.Span{span})
}
