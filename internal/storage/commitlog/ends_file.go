package commitlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A superblock holds the whole manifest, which may have hundreds of kilobytes. While nothing else in it has
// changed, the end of the log goes to a pair of small files instead. They amend one superblock, and no later one.
var endsFiles = vfs.Pair{"ends", "ends.copy"}

const endsVersion = 1

// EndsPart is what an alarm calls those files.
const EndsPart = "the record of the log's end"

// RecordEnd saves how far the open segment has got, with all else that [Files.Save] would if any of that has changed.
func (f *Files) RecordEnd(b Superblock, open *Segment) error {
	f.noteNews(b)
	if f.savedAs == f.fingerprint(b) && f.savedAdoption == b.adoption() && f.saveEnds(b, open) {
		return nil
	}
	return f.Save(b, open) // which can do with one file, if the disk refuses the other
}

// saveEnds amends the superblock that the disk holds, and reports whether it could.
func (f *Files) saveEnds(b Superblock, open *Segment) bool {
	i := f.placeOf(open)
	if i < 0 {
		return false
	}
	f.noteEnd(open)
	seg := f.segments[i]
	body := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUint64(nil, f.Folder), f.saves), seg.number)
	if endsFiles.Save(f.disk, endsVersion, seg.last.Append(seg.durable.append(body))) != nil {
		f.savedAs = xxh3.Uint128{}
		return false
	}
	f.savedAs, f.wroteEnds = f.fingerprint(b), true
	f.seen |= seenEnds // if that is news, the next record of the end is a whole superblock
	return true
}

// fingerprint covers all that a superblock would hold. Its id stands for its manifest.
func (f *Files) fingerprint(b Superblock) xxh3.Uint128 {
	return xxh3.Hash128((&SavedSuperblock{Superblock: b, inventory: f.inventory}).encodeWith(nil))
}

// renewEnds follows the save of a superblock. It replaces files that are damaged, or that an earlier
// start has left: if the superblocks have been put back since, their count may come round again.
func (f *Files) renewEnds(b Superblock, open *Segment) {
	if damage, _ := new(inventory{Folder: f.Folder, seen: seenEnds}).readEnds(f.disk); damage != nil || !f.wroteEnds {
		f.saveEnds(b, open)
	}
}

// readEnds amends an inventory that has just been read, and returns any damage to the files. The first is the newer, so it goes last.
func (inv *inventory) readEnds(disk vfs.FS) (damage, err error) {
	for _, name := range slices.Backward(endsFiles[:]) {
		body, err := vfs.Load(disk, name, endsVersion)
		if err == nil {
			err = inv.amend(name, wire.NewReader(string(body)))
		}
		switch {
		case errors.Is(err, vfs.ErrVersion):
			return nil, err
		case errors.Is(err, vfs.ErrDamaged), errors.Is(err, fs.ErrNotExist) && inv.seen&seenEnds != 0:
			damage = vfs.AsDamage(err)
		}
	}
	return damage, nil
}

func (inv *inventory) amend(name string, r *wire.Reader) error {
	folder, saves, number, durable, last := r.Uint64(), r.Uvarint(), r.Uvarint(), readLengths(r), clock.ReadDot(r)
	switch err := r.Done(); {
	case err == nil && folder != inv.Folder && inv.seen&seenEnds != 0:
		return fmt.Errorf("%s is another folder's, and so %w", name, vfs.ErrDamaged)
	case err != nil || folder != inv.Folder || saves != inv.saves:
		return err
	}
	for i := range inv.segments {
		if seg := &inv.segments[i]; seg.number == number && !seg.closed && seg.last.Seq <= last.Seq {
			seg.durable, seg.last = durable, last
		}
	}
	return nil
}
