package commitlog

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
	adoptedFile    = SnapshotDir + "/adopted"
	adoptedVersion = 1
)

// adoption is the part of the superblock that no other file could give back.
type adoption struct {
	name   string
	id     epoch.ID
	behind Behind
	waived bool
}

func (b *Superblock) adoption() adoption { return adoption{b.Name, b.ID, b.Behind, b.Waived} }

func readAdoption(disk vfs.FS) (adoption, error) {
	body, err := vfs.Load(disk, adoptedFile, adoptedVersion)
	if err != nil {
		return adoption{}, err
	}
	r := wire.NewReader(string(body))
	a := adoption{r.Text(), epoch.ReadID(r), Behind(r.Byte()), r.Bool()}
	if r.Done() != nil || a.behind > Repairing {
		return adoption{}, fmt.Errorf("%s: %w", adoptedFile, vfs.ErrDamaged)
	}
	return a, nil
}

// saveAdoption does nothing if the file is known to be right.
func (f *Files) saveAdoption(a adoption) error {
	if a == f.savedAdoption {
		return nil
	}
	f.savedAdoption = adoption{}
	body := wire.AppendBool(append(a.id.Append(wire.AppendString(nil, a.name)), byte(a.behind)), a.waived)
	if err := vfs.Save(f.disk, adoptedFile, adoptedVersion, body); err != nil && !vfs.Stuck(f.disk, adoptedFile) {
		return err
	}
	f.savedAdoption = a
	f.seen |= seenAdoption
	return nil
}

// CheckAdoption returns what the file says, and any damage to it.
func (inv *inventory) CheckAdoption(disk vfs.FS) (adoption, error) {
	a, err := readAdoption(disk)
	if inv.seen&seenAdoption == 0 && !errors.Is(err, vfs.ErrDamaged) {
		return a, nil
	}
	return a, vfs.AsDamage(err)
}

// VerifyAdoption returns any damage to the file. The next [Files.Save] then writes it afresh.
func (f *Files) VerifyAdoption() (damage error) {
	f.savedAdoption, damage = f.CheckAdoption(f.disk)
	return damage
}

// rebuildSuperblock makes one with an empty inventory, so that the other files are taken as found.
func (f *Files) rebuildSuperblock(opts snapshot.Options) (saved SavedSuperblock, ok bool) {
	a, err := readAdoption(f.disk)
	if err != nil {
		return saved, false
	}
	shelf, err := snapshot.OpenShelf(vfs.ReadOnly(f.disk), SnapshotDir, opts)
	if err != nil {
		return saved, false
	}
	defer shelf.Close()
	snap, err := shelf.Open(a.id)
	if err != nil {
		return saved, false
	}
	defer snap.Close()
	saved.Superblock = Superblock{Name: a.name, Behind: a.behind, Waived: a.waived}.On(a.id, snap.Manifest())
	return saved, true
}
