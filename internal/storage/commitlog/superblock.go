package commitlog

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

// Superblock is the small record that gives the rest of the disk its meaning: which
// epoch it follows, and whether it lacks anything. Replacing it is the one durable
// step of a swap. It is saved together with the [inventory] of the folder's files.
type Superblock struct {
	Name     string
	ID       epoch.ID
	Manifest *snapshot.Manifest // nil on an empty disk. It has its past cuts only if the snapshot has opened
	Behind   Behind
	// Waived says that an operator has let the node serve, and that it has yet to catch up.
	Waived bool
	// Floor is the clock that was held before damage, if that is known.
	Floor clock.Vector
	// Losses is replaced, and never changed in place.
	Losses Losses
}

// Behind says why a store lacks changes that its clients are owed.
type Behind uint8

// A store is joining if its disk was empty or old, and repairing if damage took changes that it had.
const (
	NotBehind Behind = iota
	Joining
	Repairing
)

// Nothing can be fetched to replace the superblock, so there are two. They are
// written in this order, and nothing acts on a new one until both are.
var superblockFiles = vfs.Pair{"superblock", "superblock.copy"}

// The two have one layout. Only the later is written, so the release of format 8 refuses a folder whose lists it would not see.
const superblockVersion, format8SuperblockVersion = 3, 2

// SavedSuperblock is what each of those files holds.
type SavedSuperblock struct {
	Superblock
	inventory
	// EndsDamage is what [LoadSuperblock] found wrong with the files that amend it.
	EndsDamage error
}

// save writes both files, and counts the save in the inventory if both were written.
func (b Superblock) save(disk vfs.FS, files *inventory) error {
	next := SavedSuperblock{Superblock: b, inventory: *files}
	next.saves++
	body := next.encode()
	for i, name := range superblockFiles {
		err := vfs.Save(disk, name, superblockVersion, body)
		if other := superblockFiles[1-i]; err != nil && vfs.Stuck(disk, name) && !vfs.Stuck(disk, other) {
			// One must do. It skips a number, so as not to pass for a save that never ended, should the other come back.
			next.saves++
			if err = vfs.Save(disk, other, superblockVersion, next.encode()); err == nil {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	files.saves = next.saves
	return nil
}

func (s *SavedSuperblock) encode() []byte { return s.encodeWith(s.Manifest.EncodeWithoutCuts()) }

func (s *SavedSuperblock) encodeWith(manifest []byte) []byte {
	b := wire.AppendString(nil, s.Name)
	b = s.ID.Append(b)
	b = wire.AppendString(b, manifest)
	b = append(b, byte(s.Behind))
	b = wire.AppendBool(b, s.Waived)
	b = s.Floor.Append(b)
	b = wire.AppendUvarint(b, uint64(len(s.Losses)))
	for _, l := range s.Losses {
		b = l.append(b)
	}
	return s.inventory.append(b)
}

func readSuperblock(disk vfs.FS, name string) (s SavedSuperblock, err error) {
	body, err := vfs.Load(disk, name, superblockVersion, format8SuperblockVersion)
	if err != nil {
		return s, err
	}
	r := wire.NewReader(string(body))
	s.Name = r.Text()
	s.ID = epoch.ReadID(r)
	manifest := r.Text()
	s.Behind = Behind(r.Byte())
	s.Waived = r.Bool()
	s.Floor = clock.ReadVector(r)
	for range r.Count(8) {
		s.Losses = append(s.Losses, readLoss(r))
	}
	s.inventory = readInventory(r)
	if r.Done() != nil || s.Behind > Repairing {
		return s, fmt.Errorf("%s: %w", name, vfs.ErrDamaged)
	}
	s.Manifest, err = snapshot.DecodeWithoutCuts([]byte(manifest), s.ID)
	return s, err
}

// LoadSuperblock reads the last superblock whose save was completed, and the log's end since. Damage says what
// was wrong with a superblock that it did not use. Node is the name of the depot, if known.
func LoadSuperblock(disk vfs.FS, node string) (s SavedSuperblock, damage, err error) {
	if s, damage, err = chooseSuperblock(disk, node); err == nil && s.Manifest != nil {
		s.EndsDamage, err = s.readEnds(disk)
	}
	return s, damage, err
}

func chooseSuperblock(disk vfs.FS, node string) (s SavedSuperblock, damage, err error) {
	if err := refuseFirstFormat(disk); err != nil {
		return s, nil, err
	}
	first, firstErr := readSuperblock(disk, superblockFiles[0])
	second, secondErr := readSuperblock(disk, superblockFiles[1])
	for _, err := range []error{firstErr, secondErr} {
		if err != nil && !vfs.MissingOrDamaged(err) {
			return s, nil, fmt.Errorf("read which epoch this disk holds: %w", err)
		}
	}
	switch {
	case errors.Is(firstErr, fs.ErrNotExist) && errors.Is(secondErr, fs.ErrNotExist):
		s.Behind = Joining
		return s, nil, nil
	case firstErr != nil && secondErr != nil:
		return s, nil, fmt.Errorf("read which epoch this disk holds: %w", cmp.Or(vfs.AsDamage(firstErr), secondErr))
	case firstErr != nil:
		return second, vfs.AsDamage(firstErr), nil
	case errors.Is(secondErr, fs.ErrNotExist) && first.saves == 1:
		first.saves = 0 // a crash came between the two files of the very first save, and may do so again
		return first, nil, nil
	case secondErr != nil:
		return first, vfs.AsDamage(secondErr), nil
	}

	mismatch := fmt.Errorf("the two superblocks do not belong together, so one is %w", vfs.ErrDamaged)
	// If the first is one save ahead, that save never ended. To act on it would leave a
	// new epoch resting on one file, and damage there would take the node back.
	inStep := first.saves == second.saves || first.saves == second.saves+1
	sameFolder := first.Folder == second.Folder || second.Folder == 0
	switch {
	case !sameFolder && first.Name == node:
		return first, mismatch, nil
	case !sameFolder:
		return second, mismatch, nil
	case inStep:
		return second, nil, nil
	case first.saves > second.saves:
		return first, mismatch, nil
	}
	return second, mismatch, nil
}

// ErrFirstFormat refuses a data folder from a build before 0.2.0.
var ErrFirstFormat = errors.New("this data folder was written by a build before 0.2.0, and this release cannot read it. Nothing in it has been changed")

// refuseFirstFormat knows such a folder by the files that came before the superblock.
func refuseFirstFormat(disk vfs.FS) error {
	names, err := disk.List(".")
	if slices.Contains(names, "anchor") || slices.Contains(names, "anchor.copy") {
		return ErrFirstFormat
	}
	return err
}

// CheckFormat refuses a folder that another release has made, and writes nothing. Any other fault is left to [Open].
func CheckFormat(disk vfs.FS) error {
	if _, _, err := LoadSuperblock(disk, ""); errors.Is(err, vfs.ErrVersion) || errors.Is(err, ErrFirstFormat) {
		return err
	}
	return nil
}

// Cut is that of the epoch, and empty if there is none.
func (b *Superblock) Cut() clock.Vector {
	if b.Manifest == nil {
		return clock.Vector{}
	}
	return b.Manifest.Cut
}

// On is the superblock once it has moved to an epoch.
func (b Superblock) On(id epoch.ID, manifest *snapshot.Manifest) Superblock {
	b.ID, b.Manifest = id, manifest
	return b
}

// FallBehind notes that changes up to floor are gone. A nil floor is unknown.
func (b *Superblock) FallBehind(floor clock.Vector) {
	earlierFloorKnown := b.Behind == NotBehind || len(b.Floor) > 0
	if floor != nil && earlierFloorKnown {
		floor.Merge(b.Floor)
		b.Floor = floor
	} else {
		b.Floor = nil
	}
	if b.Behind == NotBehind {
		b.Behind = Repairing
	}
}

// SaveFirst gives a folder that no node has run on its superblock. A node excuses the
// absence of the copy after its very first save, so this does not count as that one.
func (b Superblock) SaveFirst(disk vfs.FS) error { return b.save(disk, &inventory{saves: 1}) }
