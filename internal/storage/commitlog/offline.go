package commitlog

import (
	"cmp"
	"errors"
	"fmt"
	"path"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// These are for a folder on which no node is running.

// InspectLog reads the segments that a start would replay. A torn end is no
// damage: it is what a crash leaves, and was never acknowledged.
func (inv *inventory) InspectLog(disk vfs.FS) error {
	_, err := inv.OwnInLog(disk)
	return err
}

// OwnInLog returns the node's own changes that the overlay's tables may lack.
func (inv *inventory) OwnInLog(disk vfs.FS) (own []crdt.Span, _ error) {
	segments, err := inv.segmentsToReplay(disk)
	for _, listed := range segments {
		found, readErr := readSegment(disk, &inv.Folder, listed, func(Record) error { return nil })
		own, err = append(own, found.own...), errors.Join(err, cmp.Or(readErr, found.damage()))
	}
	return own, err
}

// InspectOwnLog reads both copies of each listed file.
func (inv *inventory) InspectOwnLog(disk vfs.FS) (err error) {
	for _, f := range inv.own {
		_, found, readErr := f.read(disk, &inv.Folder)
		err = errors.Join(err, cmp.Or(readErr, f.damage(found)))
	}
	return err
}

// ErrNoSuperblock refuses a disk that holds changes, but not which epoch they follow.
var ErrNoSuperblock = fmt.Errorf("the data folder is %w: it holds changes, but both of its superblocks are missing", vfs.ErrDamaged)

// CheckEmpty returns [ErrNoSuperblock] if any log on a disk that has none holds a change.
func CheckEmpty(disk vfs.FS) error {
	for _, dir := range []string{logDir, OwnDir} {
		names, err := vfs.ReadOnly(disk).List(dir)
		if err != nil {
			return err
		}
		for _, name := range names {
			var anyFolder uint64
			_, err := readRecords(vfs.ReadOnly(disk), &anyFolder, path.Join(dir, name), func(Record) error { return ErrNoSuperblock })
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// RestoreOwn stores a run from a backup as an unlisted file of the own-writes log. The first start takes it in.
func RestoreOwn(disk vfs.FS, folder, number uint64, run crdt.Span) error {
	if err := disk.MkdirAll(OwnDir); err != nil {
		return err
	}
	_, err := writeOwnFile(disk, folder, number, []crdt.Span{run})
	return err
}
