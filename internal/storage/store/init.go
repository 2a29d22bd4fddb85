package store

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"path"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// ErrNotEmpty refuses to start a swarm on a disk that belongs to one.
var ErrNotEmpty = errors.New("the data folder already holds an epoch")

// NewestFormat is the newest snapshot format that the node builds.
func (c Config) NewestFormat() epoch.Format { return cmp.Or(c.Format, snapshot.NewestFormat) }

// Init puts a swarm's first epoch on an empty disk, with the node as its only
// voter. The documents come in key order, and are the one change that founder made.
func Init(ctx context.Context, cfg Config, genesis epoch.Hash, docs iter.Seq2[crdt.Doc, error], founder clock.Dot) (epoch.ID, error) {
	shelf, err := emptyShelf(cfg)
	if err != nil {
		return epoch.ID{}, err
	}
	defer shelf.Close()
	voters := []epoch.Voter{{Name: cfg.Name, Writer: founder.Writer}}
	snap, err := shelf.Import(ctx, genesis, docs, epoch.Plan{Cut: clock.Vector{founder.Writer: founder.Seq}, Voters: voters, Time: cfg.Wall().UnixMilli(), Format: cfg.NewestFormat()})
	if err != nil {
		return epoch.ID{}, err
	}
	defer snap.Close()
	a := commitlog.Superblock{Name: cfg.Name}.On(snap.ID(), snap.Manifest())
	return snap.ID(), a.SaveFirst(cfg.FS)
}

// Restore fills an empty disk with a snapshot and the runs beyond it. The superblock
// is written last, so no node ever starts on part of a backup. The node is answerable for the
// changes of the own writers, as the backup's source was, since no other may have them.
func Restore(ctx context.Context, cfg Config, build func(*snapshot.Shelf) (*snapshot.Snapshot, error), own []clock.WriterID, runs iter.Seq2[crdt.Span, error]) error {
	shelf, err := emptyShelf(cfg)
	if errors.Is(err, ErrRestoreUnfinished) {
		if err = undoRestore(cfg.FS); err == nil {
			shelf, err = emptyShelf(cfg)
		}
	}
	if err != nil {
		return err
	}
	defer shelf.Close()
	if err := vfs.Replace(cfg.FS, restoringFile, nil); err != nil {
		return err
	}
	snap, err := build(shelf)
	if err != nil {
		return errors.Join(err, undoRestore(cfg.FS))
	}
	defer snap.Close()
	if err := restoreOverlay(ctx, cfg, snap.Manifest().Cut, keepingOwn(cfg, own, runs)); err != nil {
		return errors.Join(err, undoRestore(cfg.FS))
	}
	if err := endRestore(cfg.FS); err != nil {
		return err
	}
	// Whichever depot starts here lacks what it has written since, so it must join first.
	a := commitlog.Superblock{Behind: commitlog.Joining}.On(snap.ID(), snap.Manifest())
	return a.SaveFirst(cfg.FS)
}

// restoringFile says that all the changes on a disk come from a restore that has yet to end. It goes before the
// first superblock is saved, so it is never on a disk that a node has written to.
const restoringFile = "restoring"

// ErrRestoreUnfinished keeps such a disk from passing for a new one.
var ErrRestoreUnfinished = errors.New("a restore into this data folder was cut short. Run `tideline restore` again, or empty the folder")

func undoRestore(disk vfs.FS) error {
	if err := errors.Join(clearOverlay(disk), clearDir(disk, commitlog.OwnDir), disk.SyncDir(overlayDir), disk.SyncDir(commitlog.OwnDir)); err != nil {
		return err
	}
	return endRestore(disk)
}

func endRestore(disk vfs.FS) error { return errors.Join(disk.Remove(restoringFile), disk.SyncDir(".")) }

// keepingOwn passes runs on, and stores those of some writers as files of the own-writes log. The first start takes those in.
func keepingOwn(cfg Config, own []clock.WriterID, runs iter.Seq2[crdt.Span, error]) iter.Seq2[crdt.Span, error] {
	return func(yield func(crdt.Span, error) bool) {
		var files uint64
		for run, err := range runs {
			if err == nil && slices.Contains(own, run.Writer) {
				files++
				err = commitlog.RestoreOwn(cfg.FS, max(uint64(cfg.Writer), 1), files, run)
			}
			if !yield(run, err) {
				return
			}
		}
	}
}

func restoreOverlay(ctx context.Context, cfg Config, cut clock.Vector, runs iter.Seq2[crdt.Span, error]) error {
	changes, _, err := overlay.Open(cfg.FS, overlayDir, cut, cfg.Overlay)
	if err != nil {
		return err
	}
	defer changes.Close()
	flush := func() error {
		changes.Freeze(0)
		_, err := changes.Flush(ctx)
		return err
	}
	for run, err := range runs {
		if err == nil {
			err = overlay.Check([]crdt.Span{run})
		}
		if err == nil {
			err = changes.Apply([]crdt.Span{run})
		}
		if err == nil && changes.Full() {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return flush()
}

// emptyShelf opens the shelf of a disk that holds no epoch, and clears away
// whatever an earlier try left.
func emptyShelf(cfg Config) (*snapshot.Shelf, error) {
	a, _, err := commitlog.LoadSuperblock(cfg.FS, cfg.Name)
	if err != nil {
		return nil, err
	} else if a.Manifest != nil {
		return nil, ErrNotEmpty
	}
	if err := startAfresh(cfg.FS); err != nil {
		return nil, err
	}
	shelf, err := snapshot.OpenShelf(cfg.FS, commitlog.SnapshotDir, cfg.Snapshot)
	if err != nil {
		return nil, err
	}
	if err := shelf.Keep(func(epoch.ID) bool { return false }); err != nil {
		shelf.Close()
		return nil, err
	}
	return shelf, nil
}

// startAfresh readies a disk that has no superblock, unless it holds changes.
func startAfresh(disk vfs.FS) error {
	if err := checkNoChanges(disk); err != nil {
		return err
	}
	return clearOverlay(disk) // a node that never joined leaves an empty list of tables
}

// checkNoChanges makes sure that a disk with no superblock is new. A node takes no
// change before it has an epoch, so one that holds any has lost its superblock, and
// the changes may be the only copies.
func checkNoChanges(disk vfs.FS) error {
	if _, err := vfs.SizeOf(disk, restoringFile); err == nil {
		return ErrRestoreUnfinished
	}
	tables, err := vfs.ReadOnly(disk).List(overlayDir)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(tables, func(name string) bool { return path.Ext(name) == ".table" }) {
		return commitlog.ErrNoSuperblock
	}
	return commitlog.CheckEmpty(disk)
}

func clearOverlay(disk vfs.FS) error { return clearDir(disk, overlayDir) }

func clearDir(disk vfs.FS, dir string) error {
	err := disk.MkdirAll(dir)
	if err != nil {
		return err
	}
	names, err := disk.List(dir)
	for i := 0; err == nil && i < len(names); i++ {
		err = disk.Remove(dir + "/" + names[i])
	}
	return err
}
