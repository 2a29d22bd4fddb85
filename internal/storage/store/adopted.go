package store

import (
	"errors"
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// The two superblocks lie side by side and are written together, so one fault may take both. The shelf cannot
// say which of its snapshots was adopted, since a candidate looks the same. So a small file in another folder does.
// It is written before the superblock, and seldom. The epoch in it is committed, and never older than the one shown.
const (
	adoptedFile    = snapshotDir + "/adopted"
	adoptedVersion = 1
)

// adoption is the part of the superblock that no other file could give back.
type adoption struct {
	name   string
	id     epoch.ID
	behind behind
	waived bool
}

func (b *superblock) adoption() adoption { return adoption{b.name, b.id, b.behind, b.waived} }

func readAdoption(disk vfs.FS) (adoption, error) {
	body, err := vfs.Load(disk, adoptedFile, adoptedVersion)
	if err != nil {
		return adoption{}, err
	}
	r := wire.NewReader(string(body))
	a := adoption{r.Text(), epoch.ReadID(r), behind(r.Byte()), r.Bool()}
	if r.Done() != nil || a.behind > behindRepairing {
		return adoption{}, fmt.Errorf("%s: %w", adoptedFile, vfs.ErrDamaged)
	}
	return a, nil
}

// saveAdoption does nothing if the file is known to be right. The caller holds checkpointMu.
func (s *Store) saveAdoption(a adoption) error {
	if a == s.savedAdoption {
		return nil
	}
	s.savedAdoption = adoption{}
	body := wire.AppendBool(append(a.id.Append(wire.AppendString(nil, a.name)), byte(a.behind)), a.waived)
	if err := vfs.Save(s.cfg.FS, adoptedFile, adoptedVersion, body); err != nil && !vfs.Stuck(s.cfg.FS, adoptedFile) {
		return err
	}
	s.savedAdoption = a
	s.files.seen |= seenAdoption
	return nil
}

// checkAdoption returns what the file says, and any damage to it.
func (inv *inventory) checkAdoption(disk vfs.FS) (adoption, error) {
	a, err := readAdoption(disk)
	if inv.seen&seenAdoption == 0 && !errors.Is(err, vfs.ErrDamaged) {
		return a, nil
	}
	return a, asDamage(err)
}

// rebuildSuperblock makes one with an empty inventory, so that the other files are taken as found.
func (s *Store) rebuildSuperblock() (saved savedSuperblock, ok bool) {
	a, err := readAdoption(s.cfg.FS)
	if err != nil {
		return saved, false
	}
	shelf, err := snapshot.OpenShelf(readOnly{s.cfg.FS}, snapshotDir, s.cfg.Snapshot)
	if err != nil {
		return saved, false
	}
	defer shelf.Close()
	snap, err := shelf.Open(a.id)
	if err != nil {
		return saved, false
	}
	defer snap.Close()
	saved.superblock = superblock{name: a.name, behind: a.behind, waived: a.waived}.on(a.id, snap.Manifest())
	return saved, true
}
