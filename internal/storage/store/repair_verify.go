package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Verify reads all that the store has on disk. Damage to the snapshot or the overlay
// is an error, and shows in [Repairs.Damage] too. The store mends other files by itself.
func (r *Repairs) Verify(ctx context.Context) error {
	r.store.judge.RedoIfSpoilt()
	err := r.store.overlay.Verify(ctx)
	if r.store.overlay.ListRenewed() {
		r.store.damageAlarm("the overlay's list of tables", vfs.ErrDamaged)
	}
	if r.store.cfg.Partial != nil {
		err = errors.Join(err, r.store.cfg.Partial.Verify(ctx))
	}
	if snap := r.store.Snapshot(); snap != nil {
		defer snap.Close()
		err = errors.Join(err, r.mendFromMirrors(ctx, snap), snap.Verify(ctx))
	}
	return errors.Join(err, r.verifySmallFiles(), r.verifyOwnLog(ctx))
}

// TendMirrors gives the snapshot a second copy on this disk, and mends any known damage from that.
// It is for a depot that is the whole swarm, and so has nobody to fetch from.
func (r *Repairs) TendMirrors(ctx context.Context) error {
	snap := r.store.Snapshot()
	if snap == nil {
		return nil
	}
	defer snap.Close()
	err := r.store.shelf.Mirror(ctx, snap)
	if r.noticeDamage(snap) {
		err = errors.Join(err, r.mendFromMirrors(ctx, snap))
	}
	return err
}

func (r *Repairs) mendFromMirrors(ctx context.Context, snap *snapshot.Snapshot) error {
	if !r.store.shelf.HasMirrors() {
		return nil
	}
	found, err := r.store.shelf.Mend(ctx, snap)
	if found {
		r.store.judge.RedoIfSpoilt()
		r.store.damageAlarm("one copy of the snapshot", vfs.ErrDamaged)
	}
	return err
}

// verifySmallFiles checks the files that the next checkpoint replaces, or can replace from memory.
func (r *Repairs) verifySmallFiles() error {
	r.store.checkpointMu.Lock()
	defer r.store.checkpointMu.Unlock()
	if r.store.failed() != nil || r.store.superblock().Manifest == nil {
		return nil
	}
	r.store.failIfLogIsGone()
	saved, damage, err := commitlog.LoadSuperblock(r.store.cfg.FS, r.store.cfg.Name)
	return errors.Join(
		r.renewIfDamaged("the file that names the epoch", r.files.VerifyAdoption()),
		r.renewIfDamaged("a superblock", cmp.Or(damage, err)),
		r.renewIfDamaged(commitlog.EndsPart, saved.EndsDamage),
		r.renewIfDamaged("the receipts", r.store.receipts.Verify()),
		r.renewIfDamaged("the log", r.files.CheckSegment(r.store.log)),
	)
}

func (r *Repairs) renewIfDamaged(part string, err error) error {
	if !errors.Is(err, vfs.ErrDamaged) {
		return err
	}
	r.store.damageAlarm(part, err)
	r.files.RenewDue.Store(true)
	return nil
}

// verifyOwnLog lets checkpoints in between the files, of which a long outage leaves many.
func (r *Repairs) verifyOwnLog(ctx context.Context) error {
	for i := 0; ctx.Err() == nil; i++ {
		r.store.checkpointMu.Lock()
		more, err := r.files.VerifyOwnFile(i)
		r.store.checkpointMu.Unlock()
		if !more || err != nil {
			return err
		}
	}
	return ctx.Err()
}
