package commitlog

import (
	"cmp"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// givenUpSuffix ends the name of a file of changes that the swarm gave up, and that have turned up
// after all: see [crdt.Mark]. It is kept until they are in the quarantine. No inventory lists it.
const givenUpSuffix = ".given-up"

// SaveGivenUp makes a file of spans, if there are any.
func (f *Files) SaveGivenUp(spans []crdt.Span) error {
	if len(spans) == 0 {
		return nil
	}
	number := f.owner.Draw()
	partial := numberedName(OwnDir, number, ".tmp") // which the sweep takes, if this fails
	if _, err := writeRecords(f.disk, f.Folder, partial, encodeOwn(spans)); err != nil {
		return err
	}
	if err := f.disk.Rename(partial, numberedName(OwnDir, number, givenUpSuffix)); err != nil {
		return err
	}
	f.NoGivenUp.Store(false)
	return f.disk.SyncDir(OwnDir)
}

// GivenUp lists the numbers of those files. Like the two methods below, it is safe for concurrent use.
func (f *Files) GivenUp() ([]uint64, error) { return listNumbers(f.disk, OwnDir, givenUpSuffix) }

// ReadGivenUp passes on the sound records of one.
func (f *Files) ReadGivenUp(number uint64, each func(Record) error) (reading, error) {
	var anyFolder uint64
	return readRecords(vfs.ReadOnly(f.disk), &anyFolder, numberedName(OwnDir, number, givenUpSuffix), each)
}

// RemoveGivenUp deletes one, durably.
func (f *Files) RemoveGivenUp(number uint64) error {
	return cmp.Or(f.disk.Remove(numberedName(OwnDir, number, givenUpSuffix)), f.disk.SyncDir(OwnDir))
}
