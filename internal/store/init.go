package store

import (
	"context"
	"errors"
	"iter"

	"tideline/internal/clock"
	"tideline/internal/epoch"
	"tideline/internal/merge"
	"tideline/internal/overlay"
	"tideline/internal/snapshot"
	"tideline/internal/vfs"
)

// ErrNotEmpty refuses to start a swarm on a disk that belongs to one.
var ErrNotEmpty = errors.New("the data folder already holds an epoch")

// Init puts a swarm's first epoch on an empty disk, with the node as its only
// voter. The documents come in key order, and are the one change that founder made.
func Init(ctx context.Context, cfg Config, genesis epoch.Hash, docs iter.Seq2[merge.Doc, error], founder clock.Dot) (epoch.ID, error) {
	shelf, err := emptyShelf(cfg)
	if err != nil {
		return epoch.ID{}, err
	}
	defer shelf.Close()
	voters := []epoch.Voter{{Name: cfg.Name, Writer: founder.Writer}}
	snap, err := shelf.Import(ctx, genesis, docs, clock.Vector{founder.Writer: founder.Seq}, voters)
	if err != nil {
		return epoch.ID{}, err
	}
	defer snap.Close()
	a := anchor{name: cfg.Name}.on(snap)
	return snap.ID(), a.save(cfg.FS)
}

// Restore fills an empty disk with a snapshot and the runs beyond it. The anchor
// is written last, so a restore that fails leaves a disk that is still empty.
func Restore(ctx context.Context, cfg Config, build func(*snapshot.Shelf) (*snapshot.Snapshot, error), runs iter.Seq2[merge.Span, error]) (epoch.ID, error) {
	shelf, err := emptyShelf(cfg)
	if err != nil {
		return epoch.ID{}, err
	}
	defer shelf.Close()
	snap, err := build(shelf)
	if err != nil {
		return epoch.ID{}, err
	}
	defer snap.Close()
	changes, _, err := overlay.Open(cfg.FS, overlayDir, snap.Manifest().Cut, cfg.Overlay)
	if err != nil {
		return epoch.ID{}, err
	}
	defer changes.Close()
	flush := func() error {
		changes.Freeze(0)
		_, err := changes.Flush(ctx)
		return err
	}
	for run, err := range runs {
		if err == nil {
			err = changes.Apply([]merge.Span{run})
		}
		if err == nil && changes.Full() {
			err = flush()
		}
		if err != nil {
			return epoch.ID{}, err
		}
	}
	if err := flush(); err != nil {
		return epoch.ID{}, err
	}
	// With no name, whichever depot starts here knows that it has lost its votes.
	a := anchor{}.on(snap)
	return snap.ID(), a.save(cfg.FS)
}

// emptyShelf opens the shelf of a disk that holds no epoch, and clears away
// whatever an earlier try left.
func emptyShelf(cfg Config) (*snapshot.Shelf, error) {
	a, _, err := loadAnchor(cfg.FS)
	if err != nil {
		return nil, err
	} else if a.manifest != nil {
		return nil, ErrNotEmpty
	}
	if err := clearOverlay(cfg.FS); err != nil {
		return nil, err
	}
	shelf, err := snapshot.OpenShelf(cfg.FS, snapshotDir, cfg.Snapshot)
	if err != nil {
		return nil, err
	}
	if err := shelf.Keep(func(epoch.ID) bool { return false }); err != nil {
		shelf.Close()
		return nil, err
	}
	return shelf, nil
}

// clearOverlay deletes what a failed restore left: changes with no epoch beneath.
func clearOverlay(disk vfs.FS) error {
	err := disk.MkdirAll(overlayDir)
	if err != nil {
		return err
	}
	names, err := disk.List(overlayDir)
	for i := 0; err == nil && i < len(names); i++ {
		err = disk.Remove(overlayDir + "/" + names[i])
	}
	return err
}
