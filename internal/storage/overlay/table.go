package overlay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// A table has the later version only if it keeps runs.
	tableVersion, keepingVersion = 4, 5

	footerBytes = 8
	// Snappy's format cannot expand more than 22 times, so a block that claims
	// more is refused before anything is allocated for it.
	maxExpansion = 32

	typicalEntryBytes = 40
)

// table is an immutable file of documents in key order, with its index.
type table struct {
	number    uint64
	name      string
	file      vfs.File // closed by the last release
	fileBytes int64
	tableIndex

	// See kept.go.
	runs         []*keptRun
	places       []*placeIndex
	keptMemBytes int
	catalog      *catalog
	releaseEpoch func() // nil if it keeps no runs

	refs    atomic.Int32
	damaged atomic.Bool
}

// tableIndex is the part of a table that is kept in memory.
type tableIndex struct {
	folder       uint64 // see [Overlay.SetFolder]
	extent       extent
	entries      int64
	rawBytes     int64 // of all blocks, uncompressed
	samples      []sample
	blocks       []blockRef
	largestBlock int      // uncompressed, by estimate
	encoded      string   // the index as stored, which holds the blocks' first keys and prints
	checksum     uint32   // of encoded, which has those of the blocks
	blockBytes   int64    // as stored; the kept runs follow
	epoch        epoch.ID // by whose places those name their keys
	kept         []keptRef
}

// blockRef has no pointers, so that the collector need not visit it.
type blockRef struct {
	offset           int64
	length, checksum uint32
	first            textRef // at most the block's first key, and above all earlier keys
	prints           textRef // 16 bits of each key's hash, and then perhaps a [rarities]
}

// openTable reads a table's index, and its kept runs. The caller owns one reference.
func (c *catalog) openTable(name string, number uint64) (*table, error) {
	file, err := vfs.Open(c.fs, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("table %s is missing: %w", name, vfs.ErrDamaged)
	} else if err != nil {
		return nil, fmt.Errorf("open table: %w", err)
	}
	t := &table{number: number, name: name, file: file, catalog: c}
	if t.fileBytes, err = file.Size(); err == nil {
		t.tableIndex, err = t.readIndex()
	}
	if err == nil {
		err = t.openRuns()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if len(t.runs) > 0 && c.epochs != nil {
		t.releaseEpoch = c.epochs.Hold(t.epoch)
	}
	t.refs.Store(1)
	return t, nil
}

func (t *table) release() {
	if t.refs.Add(-1) == 0 {
		_ = t.file.Close() // it was only read
		if t.releaseEpoch != nil {
			t.releaseEpoch()
		}
	}
}

func (t *table) memBytes() int64 {
	return int64(t.keptMemBytes + len(t.encoded) + len(t.blocks)*int(unsafe.Sizeof(blockRef{})) + len(t.samples)*int(unsafe.Sizeof(sample{})))
}

// mergeCost is in bytes of blocks. Kept runs need only be copied.
func (t *table) mergeCost() int64 {
	kept := t.fileBytes - t.blockBytes - int64(len(t.encoded)) - footerBytes
	return t.fileBytes - kept + kept/4
}

// damage flags the table, and returns the error that says so.
func (t *table) damage(part string, offset int64) error {
	t.damaged.Store(true)
	return fmt.Errorf("table %s: %s at byte %d: %w", t.name, part, offset, vfs.ErrDamaged)
}

// readAt counts a short file and a bad sector as damage.
func (t *table) readAt(b []byte, offset int64) error {
	switch n, err := t.file.ReadAt(b, offset); {
	case n == len(b):
		return nil
	case errors.Is(err, io.EOF), vfs.Refused(err):
		return fmt.Errorf("%w (%w)", t.damage("unreadable", offset), err)
	default:
		return fmt.Errorf("read table %s: %w", t.name, err)
	}
}

func (t *table) readIndex() (tableIndex, error) {
	var footer [footerBytes]byte
	end := t.fileBytes - footerBytes
	if err := t.readAt(footer[:], max(0, end)); err != nil {
		return tableIndex{}, err
	}
	start := end - int64(binary.LittleEndian.Uint32(footer[:]))
	if start < 0 || start >= end {
		return tableIndex{}, t.damage("footer", end)
	}
	b := make([]byte, end-start)
	if err := t.readAt(b, start); err != nil {
		return tableIndex{}, err
	}
	checksum := vfs.Checksum(b)
	if checksum != binary.LittleEndian.Uint32(footer[4:]) {
		return tableIndex{}, t.damage("index", start)
	}
	// Other kinds of file end in the same footer. In every version, a table's number follows the first byte.
	if number, _ := binary.Uvarint(b[1:]); b[0] != tableVersion && b[0] != keepingVersion && number == t.number {
		return tableIndex{}, fmt.Errorf("table %s: %w %d (this build reads %d)", t.name, vfs.ErrVersion, b[0], keepingVersion)
	}
	index, err := decodeIndex(share(b), t.number, start)
	if err != nil {
		return tableIndex{}, t.damage("index", start)
	}
	index.checksum = checksum
	return index, nil
}

func decodeIndex(encoded string, number uint64, bodyBytes int64) (tableIndex, error) {
	r := wire.NewReader(encoded)
	version := r.Byte()
	if version != tableVersion && version != keepingVersion || r.Uvarint() != number {
		r.Fail()
	}
	x := tableIndex{encoded: encoded, folder: r.Uint64(), extent: readExtent(r), entries: int64(r.Uvarint()), rawBytes: int64(r.Uvarint())}
	x.samples = readSamples(r)
	x.blocks = make([]blockRef, r.Count(4))
	text := func() textRef {
		n := len(r.Text())
		return textRef{uint32(len(encoded) - r.Len() - n), uint32(n)}
	}
	var offset int64
	var largest uint32
	for i := range x.blocks {
		first := text()
		x.blocks[i] = blockRef{offset, uint32(r.Uvarint()), uint32(r.Uvarint()), first, text()}
		offset += int64(x.blocks[i].length)
		largest = max(largest, x.blocks[i].length)
	}
	x.blockBytes, x.largestBlock = offset, int(float64(largest)*float64(x.rawBytes)/float64(max(offset, 1)))
	if version == keepingVersion {
		x.epoch, x.kept = epoch.ReadID(r), make([]keptRef, r.Count(5))
		for i := range x.kept {
			x.kept[i] = readKeptRef(r)
			offset += int64(x.kept[i].bytes)
		}
	}
	if offset != bodyBytes {
		r.Fail()
	}
	return x, r.Done()
}

// search returns the block that would hold a key, or -1 if it is below them all.
func (t *table) search(key string) int {
	return sort.Search(len(t.blocks), func(i int) bool { return t.firstKey(i) > key }) - 1
}

// firstKey is at most a block's first key, and above all earlier keys.
func (t *table) firstKey(block int) string {
	first := t.blocks[block].first
	return t.encoded[first.at:][:first.len]
}

// mayHold spares most reads of a block that lacks the key. A large import leaves
// a table for each piece, and a key is in only one of them.
func (t *table) mayHold(block int, keyHash uint64) bool {
	ref := t.blocks[block].prints
	for p := t.encoded[ref.at:][:ref.len]; len(p) >= 2; p = p[2:] {
		if uint16(p[0])|uint16(p[1])<<8 == uint16(keyHash) {
			return true
		}
	}
	return false
}

// mayExceed goes by the size of the key's block, which is all that the index has.
func (t *table) mayExceed(key string, bytes int) bool {
	if t.largestBlock <= bytes {
		return false
	}
	i := t.search(key)
	return i >= 0 && t.mayHold(i, xxh3.HashString(key)) && float64(t.blocks[i].length)*float64(t.rawBytes)/float64(t.blockBytes) > float64(bytes)
}

// readBlock uses buf for the stored bytes and then the uncompressed ones, and
// returns both. The block shares that memory, unless it is bulky.
func (t *table) readBlock(buf []byte, i int) (block string, _ []byte, err error) {
	ref := t.blocks[i]
	buf = slices.Grow(buf[:0], int(ref.length))[:ref.length]
	if err := t.readAt(buf, ref.offset); err != nil {
		return "", buf, err
	}
	return t.unpack(buf, buf, i)
}

// unpack checks a block, and uncompresses it into the room beyond the end of buf, unless it is bulky.
func (t *table) unpack(buf, stored []byte, i int) (block string, _ []byte, err error) {
	ref := t.blocks[i]
	n, err := s2.DecodedLen(stored)
	if vfs.Checksum(stored) != ref.checksum || err != nil || n > maxExpansion*len(stored) {
		return "", buf, t.damage("block", ref.offset)
	}
	var room []byte
	if n > crdt.BulkyBytes {
		buf = nil
	} else {
		buf = slices.Grow(buf, n)
		room = buf[len(buf):][:n]
	}
	raw, err := s2.Decode(room, stored)
	if err != nil {
		return "", buf, t.damage("block", ref.offset)
	}
	return share(raw), buf, nil
}

// keep returns a part of a block in memory that outlasts the buffer that the block was read with.
func keep(part, block string) string {
	if len(block) > crdt.BulkyBytes {
		return part
	}
	return strings.Clone(part)
}

// get adds a key's entries to g.layers.
func (t *table) get(g *getter, key string, w *window) error {
	list, block, err := t.find(g, key)
	if err != nil {
		return err
	}
	if g.layers, err = w.decode(g.layers, keep(list, block), nil); err != nil {
		return t.damageAt(key)
	}
	return nil
}

// find returns a key's encoded entries, if any, and their block. Both last until g reads another.
func (t *table) find(g *getter, key string) (list, block string, err error) {
	i := t.search(key)
	if i < 0 || !t.mayHold(i, xxh3.HashString(key)) {
		return "", "", nil
	}
	if block, g.block, err = t.readBlock(g.block, i); err != nil {
		return "", "", err
	}
	for r := wire.NewReader(block); r.Len() > 0; {
		if k, list := r.Text(), r.Text(); r.Err() != nil {
			return "", "", t.damageAt(key)
		} else if k == key {
			return list, block, nil
		}
	}
	return "", "", nil
}

func (t *table) damageAt(key string) error {
	return t.damage("document", t.blocks[t.search(key)].offset)
}

// tableCursor is a [cursor] over a table.
type tableCursor struct {
	table    *table
	window   window
	keys     keyRange
	next     int // the block to read when this one is used up
	block    wire.Reader
	list     string
	contexts crdt.Contexts
	room     *joiner // only for its buffers
}

func (t *table) cursor(keys keyRange, w window, room *joiner) *tableCursor {
	return &tableCursor{table: t, window: w, keys: keys, next: max(0, t.search(keys.from)), room: room}
}

func (c *tableCursor) advance() (key string, ok bool, err error) {
	for {
		for c.block.Len() == 0 {
			if c.next == len(c.table.blocks) || c.keys.endsBy(c.table.firstKey(c.next)) {
				return "", false, nil
			}
			if c.table.lacks(c.next, c.window.seeks) {
				c.next++
				continue
			}
			var block string
			if block, c.room.bytes, err = c.table.readBlock(c.room.bytes, c.next); err != nil {
				return "", false, err
			}
			c.block = *wire.NewReader(keep(block, block)) // callers keep its strings
			c.next++
		}
		key, c.list = c.block.Text(), c.block.Text()
		if c.block.Err() != nil {
			return "", false, c.damage()
		}
		if key >= c.keys.from {
			return key, !c.keys.endsBy(key), nil
		}
	}
}

func (c *tableCursor) entries() (_ []crdt.Entry, work int, err error) {
	if c.room.sorted, err = c.window.decode(c.room.sorted[:0], c.list, &c.contexts); err != nil {
		return nil, 0, c.damage()
	}
	return c.room.sorted, len(c.list) / typicalEntryBytes, nil
}

func (c *tableCursor) damage() error {
	return c.table.damage("document", c.table.blocks[c.next-1].offset)
}
