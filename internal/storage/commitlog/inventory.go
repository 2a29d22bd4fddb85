package commitlog

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
)

const (
	// SnapshotDir holds the shelf.
	SnapshotDir = "snapshots"
	logDir      = "log"
	// OwnDir holds the own-writes log.
	OwnDir = "ledger"
	// voteFile belongs to package compact. The store only notices if it goes.
	voteFile = "vote"
)

// inventory says which files the data folder should hold. A checksum shows that a file's
// bytes are wrong, but only a list kept elsewhere shows that the file is gone, has been
// cut short, or is an older one. A file is made durable before it is listed, and is
// deleted only once a superblock that does not list it is durable.
//
// The snapshot and the overlay keep lists of their own, for which the superblock's
// epoch and the flushed clock vouch.
type inventory struct {
	// saves counts the superblocks that have been saved in full.
	saves uint64
	// Folder is drawn at random, and labels this folder's logs. It is zero until the first start.
	Folder uint64
	// Flushed is a clock that the overlay's tables and the cut are known to reach.
	Flushed  clock.Vector
	segments []listedSegment // oldest first
	own      []ownFile       // oldest first
	Receipts []receipt.File
	seen     byte // which of the files below there have been
	skips    []skip
}

// Nothing else would show that one of these files is gone.
const (
	seenVote = 1 << iota
	seenTableList
	seenAdoption
	seenEnds
)

func (inv *inventory) append(b []byte) []byte {
	b = wire.AppendUvarint(b, inv.saves)
	b = wire.AppendUint64(b, inv.Folder)
	b = inv.Flushed.Append(b)
	b = wire.AppendUvarint(b, uint64(len(inv.segments)))
	for _, seg := range inv.segments {
		b = wire.AppendUvarint(b, seg.number)
		b = seg.durable.append(b)
		b = seg.last.Append(b)
		b = wire.AppendBool(b, seg.closed)
	}
	b = wire.AppendUvarint(b, uint64(len(inv.own)))
	for _, f := range inv.own {
		b = wire.AppendUvarint(b, f.number)
		b = f.size.append(b)
		b = f.last.Append(b)
	}
	b = wire.AppendUvarint(b, uint64(len(inv.Receipts)))
	for _, f := range inv.Receipts {
		b = wire.AppendUvarint(wire.AppendUvarint(b, f.Number), uint64(f.Checksum))
	}
	b = append(b, inv.seen)
	for _, k := range inv.skips {
		b = k.append(b)
	}
	return b
}

func readInventory(r *wire.Reader) inventory {
	inv := inventory{saves: r.Uvarint(), Folder: r.Uint64(), Flushed: clock.ReadVector(r)}
	for range r.Count(4) {
		inv.segments = append(inv.segments, listedSegment{number: r.Uvarint(), durable: readLengths(r), last: clock.ReadDot(r), closed: r.Bool()})
	}
	for range r.Count(4) {
		inv.own = append(inv.own, ownFile{number: r.Uvarint(), size: readLengths(r), last: clock.ReadVector(r)})
	}
	for range r.Count(1) {
		inv.Receipts = append(inv.Receipts, receipt.File{Number: r.Uvarint(), Checksum: uint32(r.Uvarint())})
	}
	inv.seen = r.Byte()
	for r.Len() > 0 && r.Err() == nil {
		inv.skips = append(inv.skips, readSkip(r))
	}
	return inv
}

// lengths has a number of bytes for each of two copies.
type lengths [2]int64

func (l lengths) append(b []byte) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(b, uint64(l[0])), uint64(l[1]))
}

func readLengths(r *wire.Reader) lengths { return lengths{int64(r.Uvarint()), int64(r.Uvarint())} }

func (inv *inventory) noteVote(disk vfs.FS) {
	if inv.seen&seenVote != 0 {
		return
	}
	if _, err := vfs.SizeOf(disk, voteFile); err == nil {
		inv.seen |= seenVote
	}
}

// NoteTableList is for when the overlay has saved a list of its tables.
func (inv *inventory) NoteTableList() { inv.seen |= seenTableList }

// NoteFlush stops listing the segments up to one, since other files now have all that was in them.
func (inv *inventory) NoteFlush(segment uint64, flushed clock.Vector, receipts []receipt.File) {
	inv.Flushed = flushed
	inv.Receipts = receipts
	inv.segments = slices.DeleteFunc(inv.segments, func(seg listedSegment) bool { return seg.number <= segment })
}

// LacksTableList reports that the overlay's list of tables is gone, even if it named none.
func (inv *inventory) LacksTableList(found overlay.Recovered) bool {
	return found.LogPos == 0 && inv.seen&seenTableList != 0
}

// CheckVote reports a vote file that is damaged, or that was there and is not.
func (inv *inventory) CheckVote(disk vfs.FS) error {
	const anyVersion = 0 // the checksum is tested first, and the rest is not the store's business
	_, err := vfs.Load(disk, voteFile, anyVersion)
	if errors.Is(err, vfs.ErrVersion) || inv.seen&seenVote == 0 && !errors.Is(err, vfs.ErrDamaged) {
		return nil
	}
	return vfs.AsDamage(err)
}

// listNumbers returns, in order, the numbers of a folder's files that have any of these suffixes.
func listNumbers(disk vfs.FS, dir string, suffixes ...string) ([]uint64, error) {
	names, err := vfs.ReadOnly(disk).List(dir)
	var numbers []uint64
	for _, name := range names {
		if number, suffix, ok := splitName(name); ok && slices.Contains(suffixes, suffix) {
			numbers = append(numbers, number)
		}
	}
	return slices.Compact(numbers), err
}

func numberedName(dir string, number uint64, suffix string) string {
	return fmt.Sprintf("%s/%016x%s", dir, number, suffix)
}

func splitName(name string) (number uint64, suffix string, ok bool) {
	digits, _, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(digits, 16, 64)
	return number, name[len(digits):], err == nil && len(digits) == 16
}

// Sweep deletes the numbered files that the inventory does not list. It must be durable.
func (f *Files) Sweep() error {
	listed := map[string]bool{}
	list := func(names vfs.Pair) { listed[names[0]], listed[names[1]] = true, true }
	for _, seg := range f.segments {
		list(segmentNames(seg.number))
	}
	for _, file := range f.own {
		list(ownFileNames(file.number))
	}
	for _, file := range f.Receipts {
		list(receipt.FileNames(file.Number))
	}
	for _, dir := range []string{logDir, OwnDir, receipt.Dir} {
		names, err := f.disk.List(dir)
		if err != nil {
			return err
		}
		for _, name := range names {
			_, suffix, numbered := splitName(name)
			if !numbered || slices.Contains([]string{straySuffix, unreadSuffix, givenUpSuffix}, path.Ext(suffix)) || listed[path.Join(dir, name)] {
				continue
			}
			if err := vfs.Discard(f.disk, path.Join(dir, name)); err != nil {
				return err
			}
		}
	}
	return f.disk.SyncDir(logDir)
}
