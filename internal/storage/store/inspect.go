package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// ErrEmpty means that a disk holds no epoch.
var ErrEmpty = errors.New("the data folder holds no epoch")

// Finding is the state of one part of a disk.
type Finding struct {
	Part string
	// Err is nil if the part is sound. It wraps [vfs.ErrDamaged] if it is known not to be.
	Err error
}

// Inspect reads all of a stopped node's disk, and cannot change it. Progress
// hears of each part as it is done.
func Inspect(ctx context.Context, disk vfs.FS, progress func(Finding)) (epoch.ID, error) {
	disk = vfs.ReadOnly(disk)
	saved, damage, err := commitlog.LoadSuperblock(disk, "")
	if err == nil && saved.Manifest == nil {
		err = cmp.Or(checkNoChanges(disk), ErrEmpty)
	}
	if err != nil {
		return epoch.ID{}, err // without a superblock, nothing else can be judged
	}
	progress(Finding{"superblock", damage})
	_, err = saved.CheckAdoption(disk)
	progress(Finding{"snapshot", errors.Join(err, inspectSnapshot(ctx, disk, saved.ID))})
	progress(Finding{"overlay", inspectOverlay(ctx, disk, &saved)})
	progress(Finding{"log", errors.Join(saved.EndsDamage, saved.InspectLog(disk))})
	progress(Finding{"own-writes", saved.InspectOwnLog(disk)})
	_, err = receipt.Open(disk, func() time.Time { return time.Time{} }, saved.Receipts)
	progress(Finding{"receipts", err})
	progress(Finding{"vote", saved.CheckVote(disk)})
	return saved.ID, ctx.Err()
}

func inspectSnapshot(ctx context.Context, disk vfs.FS, id epoch.ID) error {
	return withSnapshot(disk, id, func(shelf *snapshot.Shelf, snap *snapshot.Snapshot) error {
		return errors.Join(snap.Verify(ctx), shelf.InspectMirrors(ctx, snap))
	})
}

func withSnapshot(disk vfs.FS, id epoch.ID, read func(*snapshot.Shelf, *snapshot.Snapshot) error) error {
	shelf, err := snapshot.OpenShelf(disk, commitlog.SnapshotDir, snapshot.Options{})
	if err != nil {
		return err
	}
	defer shelf.Close()
	snap, err := shelf.Open(id)
	if err != nil {
		return vfs.AsDamage(err)
	}
	defer snap.Close()
	return read(shelf, snap)
}

func inspectOverlay(ctx context.Context, disk vfs.FS, saved *commitlog.SavedSuperblock) error {
	changes, found, err := overlay.Open(disk, overlayDir, saved.Cut(), overlay.Options{})
	if err != nil {
		return err
	}
	defer changes.Close()
	held := changes.View()
	defer held.Close()
	switch {
	case found.Damaged || saved.LacksTableList(found) || !held.Clock().Includes(saved.Flushed):
		return fmt.Errorf("a table, or the list of them, is missing or unreadable: %w", vfs.ErrDamaged)
	case saved.Behind == commitlog.Repairing:
		return fmt.Errorf("a repair has yet to fetch back what was %w", vfs.ErrDamaged)
	}
	return changes.Verify(ctx)
}
