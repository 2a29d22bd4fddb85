package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// A damaged snapshot is normally fetched again. A swarm's only voter may have nobody
// to fetch from, so it keeps a mirror of each pack and of the index, and mends either file from the other.
const mirrorSuffix = ".twin"

// Mirror gives each of a snapshot's files a mirror, if it has none.
func (s *Shelf) Mirror(ctx context.Context, snap *Snapshot) error {
	_, _, err := s.reconcile(ctx, snap, func(p *pack) bool { return !p.mirrored.Load() })
	if err == nil {
		_, err = s.renewIndexMirror(ctx, snap, false)
	}
	return err
}

// Mend reads the packs that have mirrors, and puts right what either file of a pair can tell of the other.
// Found says that anything was wrong. If that was all, the snapshot is no longer [Snapshot.Damaged].
func (s *Shelf) Mend(ctx context.Context, snap *Snapshot) (found bool, err error) {
	found, lost, err := s.reconcile(ctx, snap, func(p *pack) bool { return p.mirrored.Load() })
	if err == nil {
		var renewed bool
		renewed, err = s.renewIndexMirror(ctx, snap, true)
		found = found || renewed
	}
	if err != nil || lost || !snap.Damaged() {
		return found, err
	}
	if err := s.add(snap, &pacer{ctx: ctx}); err != nil { // the damage may have been in the index
		return found, err
	}
	snap.damaged.Store(false)
	return true, snap.Verify(ctx)
}

// renewIndexMirror writes the index's mirror from memory. It either makes a first one, or mends one that is damaged.
func (s *Shelf) renewIndexMirror(ctx context.Context, snap *Snapshot, mend bool) (written bool, err error) {
	s.disk.Lock()
	defer s.disk.Unlock()
	l := s.listing(indexName(snap.id))
	if l == nil || l.snapshot != snap || l.mirrored.Load() != mend {
		return false, nil
	}
	name := l.name() + mirrorSuffix
	if mend {
		if c, _, err := s.readFrames(ctx, l, name); err != nil || c.complete() && !c.worn() {
			return false, err
		}
	}
	if _, err = s.writeDraft(snap, &pacer{ctx: ctx}); err == nil {
		err = s.fs.Rename(s.path(draftName), s.path(name))
	}
	if err != nil {
		return false, errors.Join(err, s.remove(s.path(draftName)))
	}
	l.mirrored.Store(true)
	return true, s.syncDir()
}

// dropIndexMirror needs s.disk.
func (s *Shelf) dropIndexMirror(l *listing) error {
	if !l.mirrored.Load() {
		return nil
	}
	err := s.remove(s.path(l.name() + mirrorSuffix))
	l.mirrored.Store(err != nil)
	return err
}

func (s *Shelf) dropIndexMirrors() (err error) {
	s.disk.Lock()
	defer s.disk.Unlock()
	for _, l := range s.sortedListings() {
		err = errors.Join(err, s.dropIndexMirror(l))
	}
	return err
}

// DropMirrors deletes them all, once another depot has the data.
func (s *Shelf) DropMirrors() error {
	if err := s.dropIndexMirrors(); err != nil {
		return err
	}
	s.mirroring.Lock()
	defer s.mirroring.Unlock()
	for _, p := range s.mirrored() {
		if err := p.dropMirror(); err != nil {
			return err
		}
	}
	return nil
}

// HasMirrors does no I/O.
func (s *Shelf) HasMirrors() bool {
	s.mu.RLock()
	ofIndex := slices.ContainsFunc(slices.Collect(maps.Values(s.listings)), func(l *listing) bool { return l.mirrored.Load() })
	s.mu.RUnlock()
	return ofIndex || len(s.mirrored()) > 0
}

func (s *Shelf) mirrored() (packs []*pack) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, p := range s.packs {
		if p.mirrored.Load() {
			packs = append(packs, p)
		}
	}
	slices.SortFunc(packs, func(a, b *pack) int { return strings.Compare(a.path, b.path) })
	return packs
}

func (p *pack) dropMirror() error {
	if !p.mirrored.Load() {
		return nil
	}
	err := vfs.Discard(p.fs, p.path+mirrorSuffix)
	p.mirrored.Store(err != nil)
	return err
}

// reconcile makes the chosen packs and their mirrors agree. Lost means that some part is bad in both.
func (s *Shelf) reconcile(ctx context.Context, snap *Snapshot, choose func(*pack) bool) (found, lost bool, err error) {
	s.mirroring.Lock()
	defer s.mirroring.Unlock()
	places := map[serial][]place{}
	for i := range snap.blocks {
		for at := range snap.blocks[i].places {
			places[at.pack] = append(places[at.pack], at)
		}
	}
	for _, n := range slices.Sorted(maps.Keys(places)) {
		p := s.pack(n)
		if p == nil || !choose(p) {
			continue
		}
		if err := ctx.Err(); err != nil {
			return found, lost, err
		}
		foundHere, lostHere, err := s.reconcilePack(p, places[n])
		if found, lost = found || foundHere, lost || lostHere; err != nil {
			return found, lost, err
		}
	}
	return found, lost, nil
}

func (s *Shelf) reconcilePack(p *pack, places []place) (found, lost bool, err error) {
	names := vfs.Pair{p.path, p.path + mirrorSuffix}
	var files [2][]byte
	for i, name := range names {
		if files[i], err = vfs.ReadAll(p.fs, name); err != nil && !vfs.MissingOrDamaged(err) {
			return false, false, err
		}
	}
	merged := slices.Concat(files[0], files[1][min(len(files[0]), len(files[1])):])
	var lacking [2]bool
	for _, at := range places {
		parts := [2][]byte{at.in(files[0]), at.in(files[1])}
		for i := range parts {
			if parts[i] == nil && parts[1-i] != nil {
				lacking[i] = true
				copy(merged[at.offset:], parts[1-i])
			}
		}
		lost = lost || parts[0] == nil && parts[1] == nil
	}
	found = lacking[0] || lacking[1] && p.mirrored.Load()
	// A part that neither file gives may only have been refused for now, so then neither is replaced.
	if lost && p.mirrored.Load() {
		return found, lost, nil
	}
	for i, name := range names {
		if !lacking[i] {
			continue
		}
		if err := vfs.Replace(p.fs, name, merged); err != nil {
			return found, lost, err
		}
	}
	p.mirrored.Store(lacking[1] || p.mirrored.Load())
	if lacking[0] {
		p.reopen(int64(len(merged)))
	}
	return found, lost, nil
}

// in returns the part at a place, or nil if a pack's bytes do not hold it intact.
func (p place) in(pack []byte) []byte {
	end := int(p.offset) + int(p.bytes)
	if end > len(pack) || vfs.Checksum(pack[p.offset:end]) != p.crc {
		return nil
	}
	return pack[p.offset:end]
}

// reopen turns later reads to a file that has replaced the pack. Those under way keep the old one.
func (p *pack) reopen(size int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.file != nil {
		p.replaced, p.file = append(p.replaced, p.file), nil
	}
	p.size.Store(size)
	p.suspect.Store(false)
}

// InspectMirrors reads both files of each pair, on a disk that it may not change. If any file of the snapshot has a mirror, all should.
func (s *Shelf) InspectMirrors(ctx context.Context, snap *Snapshot) error {
	l := s.listing(indexName(snap.id))
	if l == nil || !s.HasMirrors() {
		return nil
	}
	whole := l.mirrored.Load() // which is written last
	// To mend anything fails, on such a disk.
	found, _, err := s.reconcile(ctx, snap, func(p *pack) bool { return whole || p.mirrored.Load() })
	if err == nil && !found {
		found, err = s.renewIndexMirror(ctx, snap, true)
	}
	if (found || err != nil) && ctx.Err() == nil {
		return fmt.Errorf("one of the snapshot's two copies is %w", vfs.ErrDamaged)
	}
	return err
}
