package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/ledger"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/wal"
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
	a, intact, err := loadAnchor(disk)
	if err == nil && a.manifest == nil {
		if err = checkNoChanges(disk); err == nil {
			return epoch.ID{}, ErrEmpty
		}
	}
	if err != nil {
		return epoch.ID{}, err // without an anchor, nothing else can be judged
	}
	if !intact {
		err = fmt.Errorf("its two copies differ: %w", vfs.ErrDamaged)
	}
	progress(Finding{"anchor", err})
	progress(Finding{"snapshot", inspectSnapshot(ctx, disk, a.id)})
	logPos, err := inspectOverlay(ctx, disk, &a)
	progress(Finding{"overlay", err})
	progress(Finding{"log", inspectLog(disk, logPos)})
	progress(Finding{"ledger", ledger.Verify(disk)})
	_, err = receipt.Open(disk, func() time.Time { return time.Time{} })
	progress(Finding{"receipts", err})
	return a.id, ctx.Err()
}

func inspectSnapshot(ctx context.Context, disk vfs.FS, id epoch.ID) error {
	shelf, err := snapshot.OpenShelf(disk, snapshotDir, snapshot.Options{})
	if err != nil {
		return err
	}
	defer shelf.Close()
	snap, err := shelf.Open(id)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", vfs.ErrDamaged, err)
	} else if err != nil {
		return err
	}
	defer snap.Close()
	return snap.Verify(ctx)
}

func inspectOverlay(ctx context.Context, disk vfs.FS, a *anchor) (logPos uint64, err error) {
	changes, found, err := overlay.Open(disk, overlayDir, a.cut(), overlay.Options{})
	if err != nil {
		return 0, err
	}
	defer changes.Close()
	switch {
	case found.Damaged:
		err = fmt.Errorf("a table, or the list of them, is missing or unreadable: %w", vfs.ErrDamaged)
	case a.behind == behindRepairing:
		err = fmt.Errorf("a repair has yet to fetch back what was %w", vfs.ErrDamaged)
	default:
		err = changes.Verify(ctx)
	}
	return found.LogPos, err
}

// inspectLog reads the segments that a start would replay. A torn end is no
// damage: it is what a crash leaves, and was never acknowledged.
func inspectLog(disk vfs.FS, logPos uint64) error {
	segments, err := listSegments(disk)
	if err != nil {
		return err
	}
	for _, segment := range slices.DeleteFunc(segments, func(n uint64) bool { return n <= logPos }) {
		report, err := wal.Read(disk, segmentName(segment), func(text string) error {
			_, err := decodeRecord(text)
			return err
		})
		if err == nil && (report.Damaged || report.Mended) {
			err = vfs.ErrDamaged
		}
		if err != nil {
			return fmt.Errorf("%s: %w", segmentName(segment), err)
		}
	}
	return nil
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
