package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// Open returns a snapshot that the shelf holds, or [fs.ErrNotExist], or
// [vfs.ErrDamaged] if its index is. Only the first call for each does I/O.
func (s *Shelf) Open(id epoch.ID) (*Snapshot, error) {
	l, snap := s.retain(id)
	if l != nil && snap == nil {
		s.disk.Lock()
		defer s.disk.Unlock()
		l, snap = s.retain(id)
	}
	var err error
	if l == nil {
		err = fs.ErrNotExist
	} else if snap == nil {
		snap, err = s.load(l)
	}
	if err != nil {
		return nil, fmt.Errorf("open epoch %s: %w", id, err)
	}
	return snap, nil
}

// retain finds a snapshot's listing and, if it is in memory, opens it.
func (s *Shelf) retain(id epoch.ID) (*listing, *Snapshot) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	l := s.listings[indexName(id)]
	if l == nil || l.snapshot == nil {
		return l, nil
	}
	return l, l.snapshot.Retain()
}

func (s *Shelf) load(l *listing) (*Snapshot, error) {
	c, blocks, isSound := s.streamBlocks(l)
	if !isSound {
		var err error
		if c, err = s.readIndex(context.Background(), l); err != nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			l.damaged = errors.Is(err, vfs.ErrDamaged)
			return nil, err
		}
		blocks, _ = c.span(0, len(c.manifest.Ranges)-1)
		blocks, isSound = gather(blocks), !c.worn()
	}
	snap := newSnapshot(s, l.id, c.manifest, blocks, c.former)
	snap.damaged.Store(!isSound)
	// A lost pack calls for repair, but the other packs can serve meanwhile.
	for i := range blocks {
		for p := range blocks[i].places {
			if !s.pack(p.pack).holds(p) {
				snap.damaged.Store(true)
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	l.snapshot, l.damaged = snap, false
	return snap, nil
}

// verifyIndex checks that a snapshot could still be opened after a restart.
func (s *Shelf) verifyIndex(ctx context.Context, snap *Snapshot) error {
	s.disk.Lock()
	defer s.disk.Unlock()
	l := s.listing(indexName(snap.id))
	if l == nil {
		return fs.ErrNotExist
	} else if _, isSound := s.streamIndex(ctx, l, indexCopies, func([]block) {}); isSound {
		return nil
	}
	c, err := s.readIndex(ctx, l)
	if err == nil && c.worn() {
		err = fmt.Errorf("one copy in %s is %w", s.path(l.name()), vfs.ErrDamaged)
	}
	if errors.Is(err, vfs.ErrDamaged) {
		snap.damaged.Store(true)
	}
	return err
}

// readIndex is readCatalog for a file that must have a manifest and all its ranges.
func (s *Shelf) readIndex(ctx context.Context, l *listing) (*catalog, error) {
	c, err := s.readCatalog(ctx, l)
	if err == nil && !c.complete() {
		return nil, fmt.Errorf("%s: %w", s.path(l.name()), vfs.ErrDamaged)
	}
	return c, err
}

// readCatalog reads what it can of a listed file, and of its mirror if that is not all. The caller holds s.disk.
func (s *Shelf) readCatalog(ctx context.Context, l *listing) (*catalog, error) {
	c, refused, err := s.readFrames(ctx, l, l.name())
	if err == nil && !c.complete() && l.mirrored.Load() {
		c, refused, err = s.readFrames(ctx, l, l.name(), l.name()+mirrorSuffix)
		if err == nil {
			c.frames = 0 // the mirror's are not the spare ones
		}
	}
	if err != nil {
		return nil, err
	}
	if l.packs == nil {
		l.packs = c.packs()
		if refused && !c.complete() { // a later try may show that it needs any of them
			s.mu.RLock()
			defer s.mu.RUnlock()
			for n := range s.packs {
				l.packs[n] = true
			}
		}
	}
	return c, nil
}

// readFrames takes some files as one. Refused says that the disk would not read all of them.
func (s *Shelf) readFrames(ctx context.Context, l *listing, names ...string) (c *catalog, refused bool, err error) {
	var all []byte
	for _, name := range names {
		data, partly, err := vfs.ReadSome(s.fs, s.path(name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !vfs.Refused(err) { // a file that is gone lists nothing
			return nil, false, fmt.Errorf("read %s: %w", s.path(name), err)
		}
		if all != nil {
			data = append(all, data...)
		}
		all, refused = data, refused || partly || vfs.Refused(err)
	}
	if c, err = parseCatalog(column.StringOf(all), l.id, &pacer{ctx: ctx}); err != nil {
		return nil, false, fmt.Errorf("read %s: %w", s.path(l.name()), err)
	}
	return c, refused, nil
}

// readPacks makes sure that l.packs is known. The caller holds s.disk.
func (s *Shelf) readPacks(l *listing) (err error) {
	if l.packs == nil {
		s.streamIndex(context.Background(), l, 1, func([]block) {})
	}
	if l.packs == nil {
		_, err = s.readCatalog(context.Background(), l)
	}
	return err
}

// add writes the index of a snapshot whose packs are durable, and lists it in
// place of any other copy of that epoch.
func (s *Shelf) add(snap *Snapshot, pace *pacer) (err error) {
	s.disk.Lock()
	defer s.disk.Unlock()
	l := &listing{id: snap.id, packs: maps.Clone(snap.packs), snapshot: snap}
	if l.bytes, err = s.writeDraft(snap, pace); err != nil {
		return errors.Join(err, s.remove(s.path(draftName)))
	}
	// If the rename or the sync fails, nobody knows which index a crash would
	// leave. So the packs of both stay until that is settled.
	old := s.listing(l.name())
	if old == nil {
		s.doubtful = append(s.doubtful, l)
	} else if err := s.readPacks(old); err != nil {
		return err
	} else {
		maps.Copy(old.packs, l.packs)
	}
	if old != nil && old.snapshot == snap {
		l.mirrored.Store(old.mirrored.Load())
	} else if old != nil { // its mirror names other places
		if err := s.dropIndexMirror(old); err != nil {
			return err
		}
	}
	if err := s.fs.Rename(s.path(draftName), s.path(l.name())); err != nil {
		return err
	}
	if err := s.syncDir(); err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if old == nil {
		s.doubtful = s.doubtful[:len(s.doubtful)-1]
	} else if old.snapshot != nil {
		s.replaced = append(s.replaced, old.snapshot)
	}
	s.listings[l.name()] = l
	return nil
}

func (s *Shelf) writeDraft(snap *Snapshot, pace *pacer) (size int64, err error) {
	file, err := s.fs.Create(s.path(draftName))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for range indexCopies {
		written, err := s.writeFrames(file, snap, pace)
		if err != nil {
			return 0, err
		}
		size += written
	}
	return size, file.Sync()
}

func (s *Shelf) writeFrames(file vfs.File, snap *Snapshot, pace *pacer) (size int64, err error) {
	buf := appendManifestFrame(nil, snap.manifest, snap.dictionaries)
	for rng, synced := 0, int64(0); ; buf = buf[:0] {
		for ; snap.Has(rng) && len(buf) < spillBytes; rng++ {
			buf = appendRangeFrame(buf, snap.rangeBlocks(rng))
		}
		if _, err := file.Write(buf); err != nil {
			return 0, err
		}
		size += int64(len(buf))
		if !snap.Has(rng) {
			return size, nil
		}
		if size-synced >= int64(s.opts.SyncBytes) {
			synced, err = size, file.Sync()
		}
		if err = cmp.Or(err, pace.spend(len(buf))); err != nil {
			return 0, err
		}
	}
}
