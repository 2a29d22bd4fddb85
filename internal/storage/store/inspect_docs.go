package store

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// InspectDocs returns a stopped node's name, and the swarm's own documents under some prefixes. It changes nothing.
// They have all of the node's own changes, and other nodes' as of its last checkpoint.
func InspectDocs(ctx context.Context, disk vfs.FS, prefixes ...string) (name string, docs map[string]*crdt.State, _ error) {
	disk = vfs.ReadOnly(disk)
	saved, _, err := commitlog.LoadSuperblock(disk, "")
	if err != nil {
		return "", nil, err
	}
	found := gathered{prefixes, map[string][]crdt.Entry{}}
	if err := found.readSnapshot(disk, &saved); err != nil {
		return "", nil, vfs.AsDamage(err)
	}
	held, err := found.readChanges(ctx, disk, &saved)
	docs = map[string]*crdt.State{}
	for key, entries := range found.entries {
		docs[key] = crdt.Resolve(crdt.Squash(entries), held)
	}
	return saved.Name, docs, err
}

type gathered struct {
	prefixes []string
	entries  map[string][]crdt.Entry
}

func (g gathered) add(key string, entries ...crdt.Entry) {
	if !slices.ContainsFunc(g.prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
		return
	}
	key = strings.Clone(key)
	for _, e := range entries {
		e.Path, e.Value, e.CausalContext = crdt.Path(strings.Clone(string(e.Path))), strings.Clone(e.Value), slices.Clone(e.CausalContext)
		g.entries[key] = append(g.entries[key], e)
	}
}

func (g gathered) readSnapshot(disk vfs.FS, saved *commitlog.SavedSuperblock) error {
	return withSnapshot(disk, saved.ID, func(_ *snapshot.Shelf, snap *snapshot.Snapshot) error {
		for _, prefix := range g.prefixes {
			c := snap.Cursor()
			for more := c.Seek(prefix); more && strings.HasPrefix(c.Key(), prefix); more = c.Seek(c.Key() + "\x00") {
				g.add(c.Key(), c.EntriesInto(nil)...)
			}
			if err := c.Err(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (g gathered) readChanges(ctx context.Context, disk vfs.FS, saved *commitlog.SavedSuperblock) (crdt.Committed, error) {
	changes, _, err := overlay.Open(disk, overlayDir, saved.Cut(), overlay.Options{})
	if err != nil {
		return nil, err
	}
	defer changes.Close()
	tables := changes.View()
	defer tables.Close()
	for doc, err := range tables.Keys(ctx, crdt.SystemPrefix, "") {
		if err != nil {
			return nil, err
		}
		g.add(doc.Key, doc.Entries...)
	}
	held := tables.Clock().Clone()
	own, err := saved.OwnInLog(disk)
	for _, span := range own {
		for r := wire.NewReader(span.Rows); r.Len() > 0 && r.Err() == nil; {
			e := crdt.Entry{Writer: span.Writer}
			if key := crdt.ReadRow(r, &e); !saved.Cut().Covers(e.Dot()) {
				g.add(key, e)
			}
		}
		held.Raise(span.Last())
	}
	return crdt.Committed(held), err
}
