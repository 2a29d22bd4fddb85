package commitlog

import (
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A superblock holds the whole manifest, which may have hundreds of kilobytes. While nothing else in it has
// changed, the end of the log goes to a pair of small files instead. They amend one superblock, and the next deletes them.
var endsFiles = vfs.Pair{"ends", "ends.copy"}

const endsVersion = 1

// EndsPart is what an alarm calls those files.
const EndsPart = "the record of the log's end"

// RecordEnd saves how far the open segment has got, with all else that [Files.Save] would if any of that has changed.
func (f *Files) RecordEnd(b Superblock, open *Segment) error {
	f.noteNews(b)
	i := f.placeOf(open)
	if i < 0 || f.savedAs != f.fingerprint(b) || f.savedAdoption != b.adoption() {
		return f.Save(b, open)
	}
	f.noteEnd(open)
	seg := f.segments[i]
	body := wire.AppendUvarint(wire.AppendUvarint(wire.AppendUint64(nil, f.Folder), f.saves), seg.number)
	f.hasNoEnds = false
	if endsFiles.Save(f.disk, endsVersion, seg.last.Append(seg.durable.append(body))) != nil {
		return f.Save(b, open) // which can do with one file, if the disk refuses the other
	}
	f.savedAs = f.fingerprint(b)
	return nil
}

// fingerprint covers all that a superblock would hold. Its id stands for its manifest.
func (f *Files) fingerprint(b Superblock) xxh3.Uint128 {
	return xxh3.Hash128((&SavedSuperblock{Superblock: b, inventory: f.inventory}).encodeWith(nil))
}

// dropEnds follows the save of a superblock. Files that are left amend no later one, so they do no harm.
func (f *Files) dropEnds() {
	if !f.hasNoEnds {
		f.hasNoEnds = errors.Join(vfs.Discard(f.disk, endsFiles[0]), vfs.Discard(f.disk, endsFiles[1])) == nil
	}
}

// readEnds amends an inventory that has just been read, and returns any damage to the files. The first is the newer, so it goes last.
func (inv *inventory) readEnds(disk vfs.FS) (damage error) {
	for _, name := range slices.Backward(endsFiles[:]) {
		body, err := vfs.Load(disk, name, endsVersion)
		if err == nil {
			err = inv.amend(wire.NewReader(string(body)))
		}
		if errors.Is(err, vfs.ErrDamaged) {
			damage = err
		}
	}
	return damage
}

func (inv *inventory) amend(r *wire.Reader) error {
	folder, saves, number, durable, last := r.Uint64(), r.Uvarint(), r.Uvarint(), readLengths(r), clock.ReadDot(r)
	if err := r.Done(); err != nil || folder != inv.Folder || saves != inv.saves {
		return err
	}
	for i := range inv.segments {
		if seg := &inv.segments[i]; seg.number == number && !seg.closed && seg.last.Seq <= last.Seq {
			seg.durable, seg.last = durable, last
		}
	}
	return nil
}
