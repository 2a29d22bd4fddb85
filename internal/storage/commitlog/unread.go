package commitlog

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
)

// A disk that refuses to read a page may have lost it, or may only be waking up. So a file of
// records that could not be read whole is never deleted while it may hold a last copy, and is
// read again until it can be. One of the own-writes log simply stays listed. Any other is renamed.
// So is a main file whose peers' changes cannot be applied yet, because damage took earlier ones.
const unreadSuffix = ".unread"

// noteUnread has the next checkpoint keep those files of which the disk refused a part.
func (f *Files) noteUnread(found [2]reading) {
	for _, file := range found {
		if file.Refused {
			f.toKeep = append(f.toKeep, file.Name)
			f.Refusing.Store(true)
		}
	}
}

// KeepUnread moves those files out of the sweep's way.
func (f *Files) KeepUnread() error {
	for ; len(f.toKeep) > 0; f.toKeep = f.toKeep[1:] {
		name := f.toKeep[0]
		if err := f.disk.Rename(name, name+unreadSuffix); err != nil && !vfs.MissingOrDamaged(err) && !vfs.Stuck(f.disk, name) {
			return err
		}
		if err := f.disk.SyncDir(path.Dir(name)); err != nil {
			return err
		}
		f.HasUnread.Store(true)
	}
	return nil
}

// orKept also finds a file that [Files.KeepUnread] has renamed, since the node may have stopped while the superblock still listed it.
type orKept struct {
	vfs.FS
	suffix string // of the one file that it is used for
}

func (d *orKept) Open(name string) (vfs.File, error) {
	file, err := d.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		d.suffix = unreadSuffix
		return d.FS.Open(name + d.suffix)
	}
	return file, err
}

func (d *orKept) Identity(name string) uint64 { return d.FS.Identity(name + d.suffix) }

// rereading is what the kept files have yielded this time.
type rereading struct {
	Own   []Record    // this node's writes, of which the store lacks some
	Peers []crdt.Span // those of the files in whole
	Whole []string    // the files that have at last been read to their ends
	Spent []string    // those that have only this node's writes, of which none is missed
	Late  []crdt.Span // those of the files in whole that may have been given up
	Left  bool        // there are others
}

// ReadKept reads the renamed files.
func (f *Files) ReadKept(held clock.Vector, givenUp func(crdt.Span) bool) (got rereading, err error) {
	for _, dir := range []string{logDir, OwnDir} {
		names, err := f.disk.List(dir)
		if err != nil {
			return got, err
		}
		for _, name := range names {
			if !strings.HasSuffix(name, unreadSuffix) {
				continue
			}
			var peers, late []crdt.Span
			found, err := readRecords(vfs.ReadOnly(f.disk), &f.Folder, path.Join(dir, name), func(rec Record) error {
				for _, span := range rec.Spans {
					if givenUp(span) {
						late = append(late, span)
					}
				}
				switch rec.Spans = f.owner.Losses().stillWanted(rec.Spans, held); {
				case len(rec.Spans) == 0:
				case rec.Own:
					got.Own = append(got.Own, rec)
				default:
					peers = append(peers, rec.Spans...)
				}
				return nil
			})
			if err != nil {
				return got, err
			}
			switch {
			case found.Refused && dir == OwnDir && len(f.owner.Losses()) == 0:
				got.Spent = append(got.Spent, found.Name)
			case found.Refused:
				got.Left = true
			default:
				got.Whole, got.Peers = append(got.Whole, found.Name), append(got.Peers, peers...)
				got.Late = append(got.Late, late...)
			}
		}
	}
	return got, nil
}

// keepIfHoled has the next checkpoint keep a file that is leaving the own-writes log, if it may have
// writes that were given up.
func (f *Files) keepIfHoled(file *ownFile) {
	if slices.ContainsFunc(f.owner.Losses(), func(l Loss) bool { return len(l.Filled) > 0 && file.last[l.Writer] > l.Filled[0].From }) {
		names := ownFileNames(file.number)
		f.toKeep = append(f.toKeep, names[:]...)
	}
}

// RereadOwnLog returns what the store lacks of the listed files that were not read whole.
func (f *Files) RereadOwnLog(held func() clock.Vector) (wanted []crdt.Span, left bool, err error) {
	for i := range f.own {
		file := &f.own[i]
		if !file.unread {
			continue
		}
		spans, found, err := file.read(f.disk, &f.Folder)
		if err := errors.Join(err, f.reportOwnFile(file, found)); err != nil {
			return nil, true, err
		}
		if spans = f.owner.Losses().stillWanted(spans, held()); !f.owner.Losses().AreStranded(spans) {
			wanted = append(wanted, spans...)
		}
		left = left || file.unread
	}
	return wanted, left, nil
}

// TakeBack returns, in order, the spans of some writes that have turned up, and passes on their receipts and their history.
func TakeBack(records []Record, add func([]receipt.Receipt), history *record.Spool) (spans []crdt.Span) {
	for _, rec := range records {
		spans = append(spans, rec.Spans...)
		add(rec.Receipts)
		history.Add(rec.History...)
	}
	return InOrder(spans)
}
