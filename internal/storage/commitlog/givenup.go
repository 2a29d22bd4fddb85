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
	f.givenUpChanges.Store(number, changesIn(spans))
	return f.disk.SyncDir(OwnDir)
}

// GivenUp lists the numbers of those files. Like the methods below, it is safe for concurrent use.
func (f *Files) GivenUp() ([]uint64, error) { return listNumbers(f.disk, OwnDir, givenUpSuffix) }

// ReadGivenUp passes on the sound records of one.
func (f *Files) ReadGivenUp(number uint64, each func(Record) error) (reading, error) {
	var anyFolder uint64
	return readRecords(vfs.ReadOnly(f.disk), &anyFolder, numberedName(OwnDir, number, givenUpSuffix), each)
}

// RemoveGivenUp deletes one, durably.
func (f *Files) RemoveGivenUp(number uint64) error {
	f.givenUpChanges.Delete(number)
	return cmp.Or(f.disk.Remove(numberedName(OwnDir, number, givenUpSuffix)), f.disk.SyncDir(OwnDir))
}

func changesIn(spans []crdt.Span) (count uint64) {
	for _, span := range spans {
		count += uint64(span.To - span.From)
	}
	return count
}

// CountGivenUp reads those that an earlier start left, for [Files.GivenUpChanges].
func (f *Files) CountGivenUp() {
	numbers, _ := f.GivenUp() // whoever lists their changes meets any error again, and reports it
	for _, number := range numbers {
		var count uint64
		_, _ = f.ReadGivenUp(number, func(rec Record) error { count += changesIn(rec.Spans); return nil })
		f.givenUpChanges.Store(number, max(count, 1))
	}
}

// GivenUpChanges counts the changes in those files, perhaps too high. It does no I/O.
func (f *Files) GivenUpChanges() (total uint64) {
	for _, count := range f.givenUpChanges.Range {
		total += count.(uint64)
	}
	return total
}
