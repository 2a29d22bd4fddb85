package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// anchor is the small record that gives the rest of the disk its meaning.
// Replacing it is the one durable step of a swap.
type anchor struct {
	name     string
	id       epoch.ID
	manifest *snapshot.Manifest // nil on an empty disk
	// unnamed lists this disk's writers until an epoch names one of them as a
	// voter. Till then the node may have cast votes from a disk that is lost.
	unnamed []clock.WriterID
	behind  behind
	// floor is the clock that was held before damage, if that is known.
	floor clock.Vector
}

// behind says why a store lacks changes that its clients are owed.
type behind uint8

const (
	notBehind behind = iota
	behindJoining
	behindRepairing
)

func (b behind) err() error { return [...]error{nil, ErrJoining, ErrRepairing}[b] }

// Nothing can be fetched to replace the anchor, so there are two. They are
// written in this order, and nothing acts on a new anchor until both are.
var anchorFiles = [...]string{"anchor", "anchor.copy"}

const anchorVersion = 1

func (a *anchor) save(disk vfs.FS) error {
	b := a.id.Append(wire.AppendString(nil, a.name))
	b = wire.AppendUvarint(wire.AppendString(b, a.manifest.Encode()), uint64(len(a.unnamed)))
	for _, w := range a.unnamed {
		b = wire.AppendUint64(b, uint64(w))
	}
	b = a.floor.Append(append(b, byte(a.behind)))
	for _, name := range anchorFiles {
		if err := vfs.Save(disk, name, anchorVersion, b); err != nil {
			return err
		}
	}
	return nil
}

// loadAnchor reads the last good copy. If the first is newer, its save never ended.
// To act on it would leave the new epoch resting on one file, and rot there would
// take the node back. Intact says that both were good and equal.
func loadAnchor(disk vfs.FS) (a anchor, intact bool, err error) {
	body, err := vfs.Load(disk, anchorFiles[0], anchorVersion)
	spare, spareErr := vfs.Load(disk, anchorFiles[1], anchorVersion)
	intact = err == nil && spareErr == nil && slices.Equal(body, spare)
	gone := func(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged) }
	switch {
	case errors.Is(err, fs.ErrNotExist) && errors.Is(spareErr, fs.ErrNotExist):
		return anchor{behind: behindJoining}, true, nil
	case spareErr == nil && (err == nil || gone(err)):
		body = spare
	case err != nil || !gone(spareErr):
		return a, false, fmt.Errorf("read which epoch this disk holds: %w", cmp.Or(err, spareErr))
	}
	r := wire.NewReader(string(body))
	a.name, a.id = r.Text(), epoch.ReadID(r)
	manifest := r.Text()
	for range r.Count(8) {
		a.unnamed = append(a.unnamed, clock.WriterID(r.Uint64()))
	}
	a.behind, a.floor = behind(r.Byte()), clock.ReadVector(r)
	if r.Done() != nil || a.behind > behindRepairing {
		return a, false, fmt.Errorf("%s: %w", anchorFiles[0], vfs.ErrDamaged)
	}
	a.manifest, err = snapshot.DecodeManifest([]byte(manifest), a.id)
	return a, intact, err
}

func (a *anchor) cut() clock.Vector {
	if a.manifest == nil {
		return clock.Vector{}
	}
	return a.manifest.Cut
}

// on is the anchor once it has moved to a snapshot.
func (a anchor) on(snap *snapshot.Snapshot) anchor {
	a.id, a.manifest = snap.ID(), snap.Manifest()
	for _, v := range a.manifest.Voters {
		if v.Name == a.name && slices.Contains(a.unnamed, v.Writer) {
			a.unnamed = nil
		}
	}
	return a
}

func (s *Store) anchored() anchor {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.anchor
}

// Epoch returns the adopted epoch and its manifest, which is nil on an empty disk.
func (s *Store) Epoch() (epoch.ID, *snapshot.Manifest) {
	a := s.anchored()
	return a.id, a.manifest
}

// RemembersVotes reports whether this disk has seen every vote that the node
// could have cast, as far as it can tell.
func (s *Store) RemembersVotes() bool { return len(s.anchored().unnamed) == 0 }
