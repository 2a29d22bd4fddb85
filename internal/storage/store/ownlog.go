package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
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

func ownFileNames(number uint64) [2]string {
	return [2]string{numberedName(ownDir, number, ownSuffixes[0]), numberedName(ownDir, number, ownSuffixes[1])}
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
		records = append(records, (&record{own: true, spans: spans[:n]}).encode())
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
		found[i], err = readRecords(readOnly{disk}, folder, name, func(rec record) error {
			if rec.own {
				spans = append(spans, rec.spans...)
			}
			return nil
		})
		if err != nil {
			return nil, found, err
		}
	}
	return inOrder(spans), found, nil
}

func (f *ownFile) damage(found [2]reading) error {
	return errors.Join(found[0].damage(f.size[0]), found[1].damage(f.size[1]))
}

// checkLengths notices, without reading it, that a file is gone or has the wrong length.
func checkLengths(disk vfs.FS, names [2]string, least lengths) error {
	for i, name := range names {
		size, err := vfs.SizeOf(disk, name)
		if err != nil {
			return asDamage(err)
		}
		if size < least[i] {
			return fmt.Errorf("%s has lost its end, so it is %w", name, vfs.ErrDamaged)
		}
	}
	return nil
}

// inOrder sorts this node's spans by writer and number, and drops the repeats.
func inOrder(spans []crdt.Span) []crdt.Span {
	slices.SortFunc(spans, func(a, b crdt.Span) int { return lastDot(a).Compare(lastDot(b)) })
	return slices.CompactFunc(spans, func(a, b crdt.Span) bool { return lastDot(a) == lastDot(b) })
}

func lastDot(span crdt.Span) clock.Dot { return clock.Dot{Writer: span.Writer, Seq: span.To} }

// keepOwn adds spans to the own-writes log. The caller holds checkpointMu.
func (s *Store) keepOwn(spans []crdt.Span, cut clock.Vector) error {
	s.files.own = slices.DeleteFunc(s.files.own, func(f ownFile) bool {
		folded := cut.Includes(f.last)
		if folded {
			s.keepIfHoled(&f)
		}
		return folded
	})
	if len(spans)+len(s.onlyInOverlay) == 0 {
		return nil
	}
	end := len(s.files.own)
	if end > 0 && s.files.own[end-1].size[0] < smallOwnFileBytes {
		if err := s.rewriteOwn(end-1, spans, cut); !errors.Is(err, errUnread) {
			return err
		}
	}
	return s.rewriteOwn(end, spans, cut)
}

var errUnread = errors.New("neither copy can be read whole, so both are kept")

// rewriteOwn replaces the listed file at an index, if there is one, with a new file
// that has its spans and more. The caller holds checkpointMu.
func (s *Store) rewriteOwn(at int, more []crdt.Span, cut clock.Vector) error {
	last := clock.Vector{}
	last.Merge(s.onlyInOverlay)
	var spans []crdt.Span
	if at < len(s.files.own) {
		old := &s.files.own[at]
		var found [2]reading
		var err error
		spans, found, err = old.read(s.cfg.FS, &s.files.folder)
		if err != nil {
			return err
		}
		if err := s.reportOwnFile(old, found); err != nil {
			return err
		}
		if old.unread {
			return errUnread
		}
		// A copy that has changed places with the log may have later changes, which the store does not hold.
		spans = slices.DeleteFunc(spans, func(span crdt.Span) bool { return !old.last.Covers(lastDot(span)) })
		last.Merge(old.last) // even if those changes are gone, a repair must know of them
	}
	hadGivenUp := slices.ContainsFunc(spans, s.gaveUp)
	spans = inOrder(append(slices.DeleteFunc(spans, s.gaveUp), more...))
	spans = slices.DeleteFunc(spans, func(span crdt.Span) bool { return cut.Covers(lastDot(span)) })
	for _, span := range spans {
		last.Raise(lastDot(span))
	}
	last = last.Beyond(cut)

	var fresh []ownFile
	if len(last) > 0 {
		s.lastOwnFile++
		f, err := writeOwnFile(s.cfg.FS, s.files.folder, s.lastOwnFile, spans)
		if err != nil {
			return err
		}
		f.last = last
		fresh = append(fresh, f)
	}
	if hadGivenUp {
		s.keepIfHoled(&s.files.own[at])
	}
	s.files.own = slices.Replace(s.files.own, at, min(at+1, len(s.files.own)), fresh...)
	s.onlyInOverlay = nil
	return nil
}

// renewSuspects writes afresh the files that have a bad copy, before the other goes bad too.
func (s *Store) renewSuspects(cut clock.Vector) {
	for i := len(s.files.own) - 1; i >= 0; i-- {
		if f := &s.files.own[i]; !f.suspect || f.unread {
			continue
		}
		// A disk with no room for this may still have room for clients' writes.
		if err := s.rewriteOwn(i, nil, cut); err != nil {
			s.cfg.Log.Warn("could not renew a file of the own-writes log; the next checkpoint will try again", "error", err)
			return
		}
	}
}

// reportOwnFile raises the alarm if reading a file met damage. The caller holds checkpointMu.
func (s *Store) reportOwnFile(f *ownFile, found [2]reading) error {
	if damage := f.damage(found); damage != nil {
		s.suspectOwnFile(f, damage)
	}
	f.unread = (found[0].Refused || found[1].Refused) && found[0].incomplete(f.size[0]) && found[1].incomplete(f.size[1])
	if f.unread {
		s.hasUnread.Store(true)
		s.refusing.Store(true)
	}
	return s.setStraysAside(found)
}

func (s *Store) suspectOwnFile(f *ownFile, damage error) {
	if !f.suspect {
		f.suspect = true
		s.renewDue.Store(true)
		s.damageAlarm("the own-writes log", damage)
	}
}

// straySuffix ends the name of a file from another data folder. It is kept for the
// operator, since it may be the only copy of something.
const straySuffix = ".stray"

func (s *Store) setStraysAside(found [2]reading) error {
	for _, f := range found {
		if !f.stray {
			continue
		}
		if err := s.cfg.FS.Rename(f.name, f.name+straySuffix); err != nil {
			return err
		}
	}
	return nil
}

// OwnChanges covers the changes beyond the cut that were made on this disk, and all that
// the present writer will make. Nobody may change the result.
func (s *Store) OwnChanges() clock.Vector {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ownChanges
}

// OwnWriters lists the writers of [Store.OwnChanges], in order.
func (s *Store) OwnWriters() []clock.WriterID { return slices.Sorted(maps.Keys(s.OwnChanges())) }

// andAllOf returns a copy of v that covers whatever a writer may do.
func andAllOf(v clock.Vector, w clock.WriterID) clock.Vector {
	v = v.Clone()
	v[w] = math.MaxUint64
	return v
}
