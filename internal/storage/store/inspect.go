package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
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
	disk = readOnly{disk}
	saved, damage, err := loadSuperblock(disk, "")
	if err == nil && saved.manifest == nil {
		err = cmp.Or(checkNoChanges(disk), ErrEmpty)
	}
	if err != nil {
		return epoch.ID{}, err // without a superblock, nothing else can be judged
	}
	progress(Finding{"superblock", damage})
	_, err = saved.checkAdoption(disk)
	progress(Finding{"snapshot", errors.Join(err, inspectSnapshot(ctx, disk, saved.id))})
	progress(Finding{"overlay", inspectOverlay(ctx, disk, &saved)})
	progress(Finding{"log", inspectLog(disk, &saved.inventory)})
	progress(Finding{"own-writes", inspectOwnLog(disk, &saved.inventory)})
	_, err = receipt.Open(disk, func() time.Time { return time.Time{} }, saved.receipts)
	progress(Finding{"receipts", err})
	progress(Finding{"vote", saved.checkVote(disk)})
	return saved.id, ctx.Err()
}

func inspectSnapshot(ctx context.Context, disk vfs.FS, id epoch.ID) error {
	shelf, err := snapshot.OpenShelf(disk, snapshotDir, snapshot.Options{})
	if err != nil {
		return err
	}
	defer shelf.Close()
	snap, err := shelf.Open(id)
	if err != nil {
		return asDamage(err)
	}
	defer snap.Close()
	return snap.Verify(ctx)
}

func inspectOverlay(ctx context.Context, disk vfs.FS, saved *savedSuperblock) error {
	changes, found, err := overlay.Open(disk, overlayDir, saved.cut(), overlay.Options{})
	if err != nil {
		return err
	}
	defer changes.Close()
	held := changes.View()
	defer held.Close()
	switch {
	case found.Damaged || saved.lacksTableList(found) || !held.Clock().Includes(saved.flushed):
		return fmt.Errorf("a table, or the list of them, is missing or unreadable: %w", vfs.ErrDamaged)
	case saved.behind == behindRepairing:
		return fmt.Errorf("a repair has yet to fetch back what was %w", vfs.ErrDamaged)
	}
	return changes.Verify(ctx)
}

// inspectLog reads the segments that a start would replay. A torn end is no
// damage: it is what a crash leaves, and was never acknowledged.
func inspectLog(disk vfs.FS, files *inventory) error {
	segments, err := files.segmentsToReplay(disk)
	for _, listed := range segments {
		found, readErr := readSegment(disk, &files.folder, listed, func(record) error { return nil })
		err = errors.Join(err, cmp.Or(readErr, found.damage()))
	}
	return err
}

func inspectOwnLog(disk vfs.FS, files *inventory) (err error) {
	for _, f := range files.own {
		_, found, readErr := f.read(disk, &files.folder)
		err = errors.Join(err, cmp.Or(readErr, f.damage(found)))
	}
	return err
}

// readOnly lets the code that recovers a disk read one instead. The tidying
// that recovery would do fails, and a folder that it would make looks empty.
type readOnly struct{ vfs.FS }

var errReadOnly = errors.New("the disk is only being inspected")

func (readOnly) Create(string) (vfs.File, error) { return nil, errReadOnly }
func (readOnly) Remove(string) error             { return errReadOnly }
func (readOnly) Rename(string, string) error     { return errReadOnly }
func (readOnly) MkdirAll(string) error           { return nil }
func (readOnly) SyncDir(string) error            { return nil }

func (r readOnly) List(dir string) ([]string, error) {
	names, err := r.FS.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (r readOnly) Open(name string) (vfs.File, error) {
	f, err := r.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return unsynced{f}, nil
}

// unsynced spares a read-only mount the fsync that it might refuse.
type unsynced struct{ vfs.File }

func (unsynced) Sync() error { return nil }
