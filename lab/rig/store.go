package rig

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The stores, by their folders.
const (
	stayed   = "stayed"
	returned = "returned"
	// scratch is a copy of the one that returns, which lasts for one phase.
	scratch = "scratch"
)

// A node is a real store, with a clock that the rig sets.
type node struct {
	*store.Store
	*Rig
	nowMs int64
}

func (n *node) config(disk vfs.FS, writer clock.WriterID) store.Config {
	now := func() time.Time { return time.UnixMilli(n.nowMs) }
	cfg := store.Config{
		FS: disk, Name: UpstreamName, Writer: writer, Now: now, Wall: now, Log: slog.New(slog.DiscardHandler),
		Applied: func([]crdt.Span) {}, Superseded: func([]store.Superseded) error { return nil },
	}
	cfg.Snapshot.CacheBytes = 24 << 20 // what a node with 4 GiB gives it
	return cfg
}

// disk returns a folder that stays locked until [Rig.closeAll].
func (r *Rig) disk(name string) (vfs.FS, error) {
	if err := os.MkdirAll(r.path(name), 0o755); err != nil {
		return nil, err
	}
	disk, lock, err := vfs.OS(r.path(name))
	if err == nil {
		r.closers = append(r.closers, lock.Close)
	}
	return disk, err
}

// open returns a store, at the time of the heal, that lasts until [Rig.closeAll].
// Like a node, it must have a new writer at each start.
func (r *Rig) open(name string, writer clock.WriterID) (*node, error) {
	disk, err := r.disk(name)
	if err != nil {
		return nil, err
	}
	n := &node{Rig: r, nowMs: r.timeOf(r.writeAt(r.healedAt()))}
	if n.Store, err = store.Open(r.ctx, n.config(disk, writer)); err != nil {
		return nil, err
	}
	r.closers = append(r.closers, n.Close)
	return n, nil
}

// snapshot returns the adopted snapshot, which lasts until [Rig.closeAll].
func (n *node) snapshot() *snapshot.Snapshot {
	snap := n.Snapshot()
	n.closers = append(n.closers, func() error { snap.Close(); return nil })
	return snap
}

// feed applies spans as they would come from a neighbour.
func (n *node) feed(spans []crdt.Span) error {
	for _, span := range spans {
		if err := n.Apply([]crdt.Span{span}); err != nil {
			return err
		}
		if n.CheckpointDue() {
			if err := n.Checkpoint(n.ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// tidy empties the log, and merges tables as the node's loop would.
func (n *node) tidy() error {
	err := n.Checkpoint(n.ctx)
	for err == nil && n.MergeDue() {
		err = n.Merge(n.ctx)
	}
	return err
}

// compact folds all that the store holds, swaps, and deletes the old epoch. Only the fold is metered.
func (n *node) compact(m meter) error {
	id, parent := n.Epoch()
	err := m(func() (err error) {
		id, err = n.Fold(n.ctx, id, epoch.Plan{Cut: n.Clock(), Voters: parent.Voters, Time: max(parent.Time+1, n.nowMs)})
		return err
	})
	if err != nil {
		return err
	}
	snap, err := n.Shelf().Open(id)
	if err == nil {
		err = n.swap(snap)
	}
	if err != nil {
		return err
	}
	return errors.Join(n.tidy(), n.Shelf().Keep(func(other epoch.ID) bool { return other == id }))
}

func (n *node) swap(snap *snapshot.Snapshot) error {
	err := n.Adopt(snap)
	if err == nil {
		n.Swap(snap)
	}
	return err
}

func (r *Rig) clone(from, to string) error { return CloneStore(r.path(from), r.path(to)) }

// CloneStore copies a closed store's folder. The copy shares its packs and tables, which never change.
func CloneStore(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		source, target := filepath.Join(from, name), filepath.Join(to, name)
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(target, 0o755)
		case filepath.Ext(name) == ".pack" || filepath.Ext(name) == ".table":
			return os.Link(source, target)
		}
		data, err := os.ReadFile(source)
		if err != nil {
			return err
		}
		return os.WriteFile(target, data, 0o644)
	})
}
