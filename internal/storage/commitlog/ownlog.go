package commitlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// The own-writes log keeps this node's changes from the time that they leave the log
// until an adopted epoch holds them. They are the only data that cannot be fetched
// again. The overlay has them too, but sorted by key, so one bad block there takes a
// little from writes all over the table, and nobody can tell which.
//
// A checkpoint adds one ownFile, which is stored twice.
type ownFile struct {
	number uint64
	size   lengths
	// last has each writer's last change in the file, so deciding what to replay or
	// delete reads nothing.
	last clock.Vector
	// suspect asks the next checkpoint to write the file afresh. It is not saved.
	suspect bool
	// unread means that neither copy could be read whole, and that a later try may find more.
	// Until then the file is not replaced. It is not saved either.
	unread bool
}

const (
	// ownRecordBytes is about the size of a record before compression. It is lost or
	// kept whole, so it should be no larger than a disk's block.
	ownRecordBytes = 4 << 10
	// A file below smallOwnFileBytes is taken into the next. Otherwise a node that
	// restarts over and over would leave a pair of files for each start.
	smallOwnFileBytes = 64 << 10
)

var ownSuffixes = [2]string{".a", ".b"}

func ownFileNames(number uint64) vfs.Pair {
	return vfs.Pair{numberedName(OwnDir, number, ownSuffixes[0]), numberedName(OwnDir, number, ownSuffixes[1])}
}

// writeOwnFile stores spans durably. The second copy has the records in reverse, so that
// damage at the same place in both, such as the loss of their ends, hits different writes.
func writeOwnFile(disk vfs.FS, folder, number uint64, spans []crdt.Span) (ownFile, error) {
	records := encodeOwn(spans)
	f := ownFile{number: number}
	names := ownFileNames(number)
	for i, name := range names {
		var err error
		f.size[i], err = writeRecords(disk, folder, name, records)
		if err != nil {
			_ = errors.Join(disk.Remove(names[0]), disk.Remove(names[1])) // only to free room
			return f, err
		}
		slices.Reverse(records)
	}
	return f, nil
}

func encodeOwn(spans []crdt.Span) (records [][]byte) {
	for len(spans) > 0 {
		n, size := 0, 0
		for ; n < len(spans) && size < ownRecordBytes; n++ {
			size += len(spans[n].Rows)
		}
		records = append(records, (&Record{Own: true, Spans: spans[:n]}).Encode())
		spans = spans[n:]
	}
	return records
}

func writeRecords(disk vfs.FS, folder uint64, name string, records [][]byte) (size int64, err error) {
	file, err := createLabelled(disk, folder, name)
	if err != nil {
		return 0, err
	}
	for i := 0; i < len(records) && err == nil; i++ {
		err = file.Append(records[i])
	}
	err = cmp.Or(err, file.Close())
	return file.Durable(), err
}

// read returns every span that is sound in either copy, in order.
func (f *ownFile) read(disk vfs.FS, folder *uint64) (spans []crdt.Span, found [2]reading, err error) {
	for i, name := range ownFileNames(f.number) {
		found[i], err = readRecords(vfs.ReadOnly(disk), folder, name, func(rec Record) error {
			if rec.Own {
				spans = append(spans, rec.Spans...)
			}
			return nil
		})
		if err != nil {
			return nil, found, err
		}
	}
	return InOrder(spans), found, nil
}

func (f *ownFile) damage(found [2]reading) error {
	return errors.Join(found[0].damage(f.size[0]), found[1].damage(f.size[1]))
}

// checkLengths notices, without reading it, that a file is gone or has the wrong length.
func checkLengths(disk vfs.FS, names vfs.Pair, least lengths) error {
	for i, name := range names {
		size, err := vfs.SizeOf(disk, name)
		if err != nil {
			return vfs.AsDamage(err)
		}
		if size < least[i] {
			return fmt.Errorf("%s has lost its end, so it is %w", name, vfs.ErrDamaged)
		}
	}
	return nil
}

// InOrder sorts this node's spans by writer and number, and drops the repeats.
func InOrder(spans []crdt.Span) []crdt.Span {
	slices.SortFunc(spans, func(a, b crdt.Span) int { return a.Last().Compare(b.Last()) })
	return slices.CompactFunc(spans, func(a, b crdt.Span) bool { return a.Last() == b.Last() })
}

// KeepOwn adds spans to the own-writes log.
func (f *Files) KeepOwn(spans []crdt.Span, cut clock.Vector) error {
	f.own = slices.DeleteFunc(f.own, func(file ownFile) bool {
		folded := cut.Includes(file.last)
		if folded {
			f.keepIfHoled(&file)
		}
		return folded
	})
	if len(spans)+len(f.onlyInOverlay) == 0 {
		return nil
	}
	end := len(f.own)
	if end > 0 && f.own[end-1].size[0] < smallOwnFileBytes {
		if err := f.rewriteOwn(end-1, spans, cut); !errors.Is(err, errUnread) {
			return err
		}
	}
	return f.rewriteOwn(end, spans, cut)
}

var errUnread = errors.New("neither copy can be read whole, so both are kept")

// rewriteOwn replaces the listed file at an index, if there is one, with a new file
// that has its spans and more.
func (f *Files) rewriteOwn(at int, more []crdt.Span, cut clock.Vector) error {
	last := clock.Vector{}
	last.Merge(f.onlyInOverlay)
	var spans []crdt.Span
	if at < len(f.own) {
		old := &f.own[at]
		var found [2]reading
		var err error
		spans, found, err = old.read(f.disk, &f.Folder)
		if err != nil {
			return err
		}
		if err := f.reportOwnFile(old, found); err != nil {
			return err
		}
		if old.unread {
			return errUnread
		}
		// A copy that has changed places with the log may have later changes, which the store does not hold.
		spans = slices.DeleteFunc(spans, func(span crdt.Span) bool { return !old.last.Covers(span.Last()) })
		last.Merge(old.last) // even if those changes are gone, a repair must know of them
	}
	hadGivenUp := slices.ContainsFunc(spans, f.owner.Losses().GaveUp)
	spans = InOrder(append(slices.DeleteFunc(spans, f.owner.Losses().GaveUp), more...))
	spans = slices.DeleteFunc(spans, func(span crdt.Span) bool { return cut.Covers(span.Last()) })
	for _, span := range spans {
		last.Raise(span.Last())
	}
	last = last.Beyond(cut)

	var fresh []ownFile
	if len(last) > 0 {
		f.lastOwnFile++
		file, err := writeOwnFile(f.disk, f.Folder, f.lastOwnFile, spans)
		if err != nil {
			return err
		}
		file.last = last
		fresh = append(fresh, file)
	}
	if hadGivenUp {
		f.keepIfHoled(&f.own[at])
	}
	f.own = slices.Replace(f.own, at, min(at+1, len(f.own)), fresh...)
	f.onlyInOverlay = nil
	return nil
}

// RenewSuspects writes afresh the files that have a bad copy, before the other goes bad too.
func (f *Files) RenewSuspects(cut clock.Vector) {
	for i := len(f.own) - 1; i >= 0; i-- {
		if file := &f.own[i]; !file.suspect || file.unread {
			continue
		}
		// A disk with no room for this may still have room for clients' writes.
		if err := f.rewriteOwn(i, nil, cut); err != nil {
			f.owner.Log.Warn("could not renew a file of the own-writes log; the next checkpoint will try again", "error", err)
			return
		}
	}
}

// reportOwnFile raises the alarm if reading a file met damage.
func (f *Files) reportOwnFile(file *ownFile, found [2]reading) error {
	if damage := file.damage(found); damage != nil {
		f.suspectOwnFile(file, damage)
	}
	file.unread = (found[0].Refused || found[1].Refused) && found[0].incomplete(file.size[0]) && found[1].incomplete(file.size[1])
	if file.unread {
		f.HasUnread.Store(true)
		f.Refusing.Store(true)
	}
	return f.setStraysAside(found)
}

func (f *Files) suspectOwnFile(file *ownFile, damage error) {
	if !file.suspect {
		file.suspect = true
		f.RenewDue.Store(true)
		f.owner.Alarm("the own-writes log", damage)
	}
}

// straySuffix ends the name of a file from another data folder. It is kept for the
// operator, since it may be the only copy of something.
const straySuffix = ".stray"

func (f *Files) setStraysAside(found [2]reading) error {
	for _, file := range found {
		if !file.stray {
			continue
		}
		if err := f.disk.Rename(file.Name, file.Name+straySuffix); err != nil {
			return err
		}
	}
	return nil
}

// VerifyOwnFile reads both copies of the file at an index, if there are that many.
func (f *Files) VerifyOwnFile(i int) (exists bool, err error) {
	if i >= len(f.own) {
		return false, nil
	}
	file := &f.own[i]
	_, found, err := file.read(f.disk, &f.Folder)
	if err != nil {
		return true, err
	}
	return true, f.reportOwnFile(file, found)
}

// OwnReaders returns the files of the own-writes log, oldest first.
func (f *Files) OwnReaders() []OwnReader {
	var readers []OwnReader
	for _, file := range f.own {
		readers = append(readers, OwnReader{f.disk, f.Folder, file})
	}
	return readers
}

// OwnReader reads a file of the own-writes log beside any other work. The file may be gone by then.
type OwnReader struct {
	disk   vfs.FS
	folder uint64
	file   ownFile
}

// Last is a writer's last change in the file.
func (r OwnReader) Last(w clock.WriterID) clock.Seq { return r.file.last[w] }

// Spans returns those that can be read, in order.
func (r OwnReader) Spans() []crdt.Span {
	spans, _, _ := r.file.read(r.disk, &r.folder) // the background check reports damage
	return spans
}
