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

// superblock is the small record that gives the rest of the disk its meaning: which
// epoch it follows, and whether it lacks anything. Replacing it is the one durable
// step of a swap. It is saved together with the [inventory] of the folder's files.
type superblock struct {
	name     string
	id       epoch.ID
	manifest *snapshot.Manifest // nil on an empty disk. It has its past cuts only if the snapshot has opened
	behind   behind
	// waived says that an operator has let the node serve, and that it has yet to catch up.
	waived bool
	// floor is the clock that was held before damage, if that is known.
	floor clock.Vector
	// losses is in order of discovery. It is replaced, and never changed in place.
	losses []loss
}

// behind says why a store lacks changes that its clients are owed.
type behind uint8

const (
	notBehind behind = iota
	behindJoining
	behindRepairing
)

func (b behind) err() error { return [...]error{nil, ErrJoining, ErrRepairing}[b] }

// Nothing can be fetched to replace the superblock, so there are two. They are
// written in this order, and nothing acts on a new one until both are.
var superblockFiles = [...]string{"superblock", "superblock.copy"}

// The two have one layout. The later may leave out past cuts, which a release that reads only the earlier would take for damage.
const superblockVersion, format8SuperblockVersion = 3, 2

func (b *superblock) version() byte {
	if b.manifest.Format == epoch.Format8 {
		return format8SuperblockVersion
	}
	return superblockVersion
}

// savedSuperblock is what each of those files holds.
type savedSuperblock struct {
	superblock
	inventory
}

// save writes both files, and counts the save in the inventory if both were written.
func (b superblock) save(disk vfs.FS, files *inventory) error {
	next := savedSuperblock{b, *files}
	next.saves++
	body := next.encode()
	for i, name := range superblockFiles {
		err := vfs.Save(disk, name, b.version(), body)
		if other := superblockFiles[1-i]; err != nil && vfs.Stuck(disk, name) && !vfs.Stuck(disk, other) {
			// One must do. It skips a number, so as not to pass for a save that never ended, should the other come back.
			next.saves++
			if err = vfs.Save(disk, other, b.version(), next.encode()); err == nil {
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

func (s *savedSuperblock) encode() []byte {
	b := wire.AppendString(nil, s.name)
	b = s.id.Append(b)
	b = wire.AppendString(b, s.manifest.EncodeWithoutCuts())
	b = append(b, byte(s.behind))
	b = wire.AppendBool(b, s.waived)
	b = s.floor.Append(b)
	b = wire.AppendUvarint(b, uint64(len(s.losses)))
	for _, l := range s.losses {
		b = l.append(b)
	}
	return s.inventory.append(b)
}

func readSuperblock(disk vfs.FS, name string) (s savedSuperblock, err error) {
	body, err := vfs.Load(disk, name, superblockVersion, format8SuperblockVersion)
	if err != nil {
		return s, err
	}
	r := wire.NewReader(string(body))
	s.name = r.Text()
	s.id = epoch.ReadID(r)
	manifest := r.Text()
	s.behind = behind(r.Byte())
	s.waived = r.Bool()
	s.floor = clock.ReadVector(r)
	for range r.Count(8) {
		s.losses = append(s.losses, readLoss(r))
	}
	s.inventory = readInventory(r)
	if r.Done() != nil || s.behind > behindRepairing {
		return s, fmt.Errorf("%s: %w", name, vfs.ErrDamaged)
	}
	s.manifest, err = snapshot.DecodeWithoutCuts([]byte(manifest), s.id)
	return s, err
}

// loadSuperblock reads the last superblock whose save was completed. Damage says what
// was wrong with the file that it did not use. Node is the name of the depot, if known.
func loadSuperblock(disk vfs.FS, node string) (s savedSuperblock, damage, err error) {
	if err := refuseFirstFormat(disk); err != nil {
		return s, nil, err
	}
	first, firstErr := readSuperblock(disk, superblockFiles[0])
	second, secondErr := readSuperblock(disk, superblockFiles[1])
	for _, err := range []error{firstErr, secondErr} {
		if err != nil && !missingOrDamaged(err) {
			return s, nil, fmt.Errorf("read which epoch this disk holds: %w", err)
		}
	}
	switch {
	case errors.Is(firstErr, fs.ErrNotExist) && errors.Is(secondErr, fs.ErrNotExist):
		s.behind = behindJoining
		return s, nil, nil
	case firstErr != nil && secondErr != nil:
		return s, nil, fmt.Errorf("read which epoch this disk holds: %w", cmp.Or(asDamage(firstErr), secondErr))
	case firstErr != nil:
		return second, asDamage(firstErr), nil
	case errors.Is(secondErr, fs.ErrNotExist) && first.saves == 1:
		first.saves = 0 // a crash came between the two files of the very first save, and may do so again
		return first, nil, nil
	case secondErr != nil:
		return first, asDamage(secondErr), nil
	}

	mismatch := fmt.Errorf("the two superblocks do not belong together, so one is %w", vfs.ErrDamaged)
	// If the first is one save ahead, that save never ended. To act on it would leave a
	// new epoch resting on one file, and damage there would take the node back.
	inStep := first.saves == second.saves || first.saves == second.saves+1
	sameFolder := first.folder == second.folder || second.folder == 0
	switch {
	case !sameFolder && first.name == node:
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

func missingOrDamaged(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, vfs.ErrDamaged)
}

// asDamage makes the absence of a file that should be there count as damage.
func asDamage(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w, so the data folder is %w", err, vfs.ErrDamaged)
	}
	return err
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
	if _, _, err := loadSuperblock(disk, ""); errors.Is(err, vfs.ErrVersion) || errors.Is(err, ErrFirstFormat) {
		return err
	}
	return nil
}

func (b *superblock) cut() clock.Vector {
	if b.manifest == nil {
		return clock.Vector{}
	}
	return b.manifest.Cut
}

// on is the superblock once it has moved to an epoch.
func (b superblock) on(id epoch.ID, manifest *snapshot.Manifest) superblock {
	b.id, b.manifest = id, manifest
	return b
}

// superblock returns the one that is in force.
func (s *Store) superblock() superblock {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown
}

// saveSuperblock writes b and the present inventory. The caller holds checkpointMu.
func (s *Store) saveSuperblock(b superblock) error {
	if next := s.adopted; next.manifest != nil {
		b = b.on(next.id, next.manifest) // the swap may be yet to come, and the disk must not go back
	}
	if b.manifest == nil {
		return nil // an empty disk has nothing to remember
	}
	return s.saveWithInventory(b)
}

func (s *Store) saveWithInventory(b superblock) error {
	if err := s.saveAdoption(b.adoption()); err != nil {
		return err
	}
	s.files.noteVote(s.cfg.FS)
	s.noteEnd()
	s.files.skips = s.skips.toSave(s.OwnChanges(), b.cut())
	err := b.save(s.cfg.FS, &s.files)
	if err != nil {
		s.endUnrecorded.Store(true)
	}
	return err
}

// amendSuperblock changes anything in the superblock but its epoch, on disk first.
// The caller holds checkpointMu.
func (s *Store) amendSuperblock(amend func(*superblock)) error {
	b := s.superblock()
	was := b.behind
	amend(&b)
	if err := s.saveSuperblock(b); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if b.behind != was { // or it might undo a [Store.JoinAgain] that came meanwhile
		s.shown.behind = b.behind
	}
	s.shown.waived = b.waived
	s.shown.floor = b.floor
	s.shown.losses = b.losses
	return nil
}

// Epoch returns the adopted epoch and its manifest, which is nil on an empty disk.
func (s *Store) Epoch() (epoch.ID, *snapshot.Manifest) {
	b := s.superblock()
	return b.manifest.Epoch(b.id), b.manifest
}
