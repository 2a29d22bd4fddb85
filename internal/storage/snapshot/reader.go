package snapshot

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// reader fetches and checks parts for one goroutine.
type reader struct {
	shelf        *Shelf
	damaged      *atomic.Bool // set on meeting damage; may be nil
	cache        *cache       // nil for bulk work, which would only flush it
	pace         *pacer
	dictionaries dictionaries
	paths        []crdt.Path               // of the blocks that it reads, for blanking
	keys         *atomic.Pointer[keyTable] // of a fold's parent, or nil

	buf, sliced                 []byte
	hotRoom, cellRoom, coldRoom []byte
	coldOf                      part // the cold part that was read last
	coldText                    string
	patch, baseRoom, blankRoom  []byte
	blanker                     blanker
	// The records and the cells that were read last.
	hotRead, cellsRead source

	hotAhead, cellsAhead, hashesAhead readAhead
	packs                             *[32]knownPack // spares [reader.vouch] the shelf's lock
}

type knownPack struct {
	serial serial
	pack   *pack
}

// forget drops what the reader has read, and keeps its memory.
func (r *reader) forget() {
	r.coldOf, r.coldText = part{}, ""
	r.hotRead, r.cellsRead = source{}, source{}
	r.hotAhead.at, r.cellsAhead.at, r.hashesAhead.at = place{}, place{}, place{}
}

// takeBuffers moves the large ones from another reader, which must not be read from again until it has been given some.
func (r *reader) takeBuffers(from *reader) {
	rooms := func(r *reader) [6]*[]byte {
		return [...]*[]byte{&r.buf, &r.hotRoom, &r.cellRoom, &r.coldRoom, &r.hotAhead.bytes, &r.cellsAhead.bytes}
	}
	for i, room := range rooms(from) {
		*rooms(r)[i], *room = emptied(*room), nil
	}
}

// emptied returns a buffer for its next use, or nothing if one huge document has made it grow.
func emptied(buffer []byte) []byte {
	const most = 8 * crdt.BulkyBytes // a whole range fits
	if cap(buffer) > most {
		return nil
	}
	return buffer[:0]
}

// shed lets go of the last long values, if they are a bulky document's.
func (r *reader) shed() {
	if cap(r.coldRoom) > crdt.BulkyBytes {
		r.coldRoom, r.coldOf, r.coldText = nil, part{}, ""
	}
}

// damage records that a part is bad, and returns the error that says so.
func (r *reader) damage(p *part, what string) error {
	if r.damaged != nil {
		r.damaged.Store(true)
	}
	if pk := r.shelf.pack(p.pack); pk != nil {
		pk.suspect.Store(true)
	}
	return fmt.Errorf("block at byte %d of %s %s: %w", p.offset, r.shelf.path(p.pack.packName()), what, vfs.ErrDamaged)
}

// stored returns a part as it is on disk, valid until the next read.
func (r *reader) stored(p *part) ([]byte, error) {
	if err := r.pace.spend(int(p.bytes)); err != nil {
		return nil, err
	}
	for _, ahead := range [...]*readAhead{&r.hotAhead, &r.cellsAhead, &r.hashesAhead} {
		if stored := ahead.find(p.place); stored != nil && vfs.Checksum(stored) == p.crc {
			return stored, nil
		}
	}
	pk := r.shelf.pack(p.pack)
	if !pk.holds(p.place) {
		return nil, r.damage(p, "is missing")
	}
	r.buf = slices.Grow(r.buf[:0], int(p.bytes))[:p.bytes]
	switch err := pk.read(r.buf, int64(p.offset)); {
	case errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist):
		return nil, r.damage(p, "is missing")
	case vfs.Refused(err): // a bad sector, which will not pass
		return nil, r.damage(p, "is unreadable")
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", pk.path, err)
	case vfs.Checksum(r.buf) != p.crc:
		return nil, r.damage(p, "fails its checksum")
	}
	return r.buf, nil
}

// aheadBytes makes a system call's cost small beside that of the copy.
const aheadBytes = 64 << 10

// readAhead is a stretch of a pack, read for the sake of several parts.
type readAhead struct {
	at    place
	bytes []byte
}

// find returns nil if the part is not within the stretch.
func (a *readAhead) find(p place) []byte {
	start := int64(p.offset) - int64(a.at.offset)
	if p.pack != a.at.pack || start < 0 || start+int64(p.bytes) > int64(a.at.bytes) {
		return nil
	}
	return a.bytes[start:][:p.bytes]
}

// fill reads one kind of part of the first few blocks at once, as far as they lie
// end to end. If anything is wrong, reading the one part will tell what.
func (a *readAhead) fill(shelf *Shelf, blocks []block, kind func(*block) *part) {
	at := kind(&blocks[0]).place
	if a.find(at) != nil {
		return
	}
	for i := 1; i < len(blocks) && at.bytes < aheadBytes && kind(&blocks[i]).follows(at); i++ {
		at.bytes += kind(&blocks[i]).bytes
	}
	if at.bytes == kind(&blocks[0]).bytes {
		return // what was read before may serve the next block
	}
	a.at = place{}
	if pk := shelf.pack(at.pack); pk.holds(at) {
		a.bytes = slices.Grow(a.bytes[:0], int(at.bytes))[:at.bytes]
		if pk.read(a.bytes, int64(at.offset)) == nil {
			a.at = at
		}
	}
}

// recordsOf returns the first block's hot part. Bulk work reads ahead in the others.
func (r *reader) recordsOf(blocks []block) (string, error) {
	if r.keys != nil {
		if t := r.keys.Load(); t != nil && t.lend(r, &blocks[0]) {
			return r.hotRead.text, nil
		}
	}
	if r.cache == nil {
		r.hotAhead.fill(r.shelf, blocks, func(b *block) *part { return &b.hot.part })
	}
	text, err := r.cached(&blocks[0].hot.part, &r.hotRoom)
	r.hotRead = source{blocks[0].hot, text}
	return text, err
}

// recordsOnce is recordsOf for a block that may have been read last.
func (r *reader) recordsOnce(blocks []block) (string, error) {
	if r.hotRead.part == blocks[0].hot.part {
		return r.hotRead.text, nil
	}
	return r.recordsOf(blocks)
}

// cellsOf is recordsOf for its cells, which may be none.
func (r *reader) cellsOf(blocks []block) (string, error) {
	if blocks[0].cells.rawBytes == 0 {
		return "", nil
	}
	if r.cache == nil {
		r.cellsAhead.fill(r.shelf, blocks, func(b *block) *part { return &b.cells.part })
	}
	text, err := r.cached(&blocks[0].cells.part, &r.cellRoom)
	r.cellsRead = source{blocks[0].cells, text}
	return text, err
}

// cached is raw, but if the reader has a cache the result is kept there, and lasts.
func (r *reader) cached(p *part, room *[]byte) (string, error) {
	if r.cache == nil {
		return r.raw(p, room)
	}
	if text, ok := r.cache.get(p.place); ok {
		return text, nil
	}
	text, err := r.raw(p, nil)
	if err == nil {
		r.cache.put(p.place, text)
	}
	return text, err
}

// raw returns a part uncompressed. If there is a room, the result lasts only until
// that is used again.
func (r *reader) raw(p *part, room *[]byte) (string, error) {
	stored, err := r.stored(p)
	if err != nil {
		return "", err
	}
	if isPatch(stored) {
		return r.unpatch(p, stored, room)
	}
	return r.decompress(p, stored, room)
}

func (r *reader) decompress(p *part, stored []byte, room *[]byte) (string, error) {
	text, err := column.Decompress(room, stored, int(p.rawBytes), r.dictionaries.of(p.pack))
	if cap(r.buf) > crdt.BulkyBytes {
		r.buf = nil
	}
	if err != nil {
		return "", r.damage(p, "does not decompress")
	}
	return text, r.pace.spend(len(text))
}

// value returns an extent's bytes, which last until the next call. Cold parts are
// never cached: each serves few documents, and they would crowd out the others.
func (r *reader) value(x extent) (string, error) {
	if r.coldOf != x.part {
		r.coldOf, r.coldText = part{}, ""
		text, err := r.raw(&x.part, &r.coldRoom)
		if err != nil {
			return "", err
		}
		r.coldOf, r.coldText = x.part, text
	}
	return r.coldText[x.from : x.from+x.size], nil
}

// alone returns an extent in stored form, with the manifest's phrases and nothing else of its part. It
// compresses, by the method given, only what is stored plain or as a patch, or cannot be cut out
// as it is. The result is valid until the next read.
func (r *reader) alone(x *extent, how column.Method) ([]byte, error) {
	stored, err := r.stored(&x.part)
	if err != nil {
		return nil, err
	}
	phrases, storedWith := r.dictionaries.current, r.dictionaries.of(x.pack)
	outdated := storedWith != phrases && column.MethodOf(stored).UsesPhrases()
	if x.isWhole() && !isPatch(stored) && !outdated && (how == column.Plain || column.MethodOf(stored) != column.Plain) {
		return stored, nil
	}
	var ok bool
	r.sliced, ok = phrases.AppendSlice(append(r.sliced[:0], byte(column.Sliceable)), stored, storedWith, int(x.from), int(x.from+x.size))
	if ok && len(r.sliced) <= int(x.size) {
		return r.sliced, nil
	}
	text, err := r.value(*x)
	if err != nil {
		return nil, err
	}
	r.buf = column.Compress(r.buf[:0], column.BytesOf(text), how, phrases)
	return r.buf, nil
}

// verify checks a block against its hashes, which are stronger than checksums.
func (r *reader) verify(b *block) error {
	var cells string
	var err error
	if b.cells.rawBytes > 0 {
		if cells, err = r.hashed(&b.cells.part, b.cellsHash); err != nil {
			return err
		}
	}
	hot, err := r.raw(&b.hot.part, nil)
	if err != nil {
		return err
	}
	if b.unblanked {
		r.blanker.blank(column.BytesOf(hot), cells, r.paths) // nothing else has these bytes
	}
	if sha256.Sum256(column.BytesOf(hot)) != b.hotHash {
		return r.damage(&b.hot.part, "fails its hash")
	}
	if b.valueHashes.rawBytes > 0 {
		if _, err := r.hashed(&b.valueHashes.part, b.valuesHash); err != nil {
			return err
		}
	}
	left := b.cold
	valueHashes, ok := valueHashesOf(hot, func() (text string) {
		if len(left) > 0 {
			text, err = r.value(left[0])
			left = left[1:]
		}
		return text
	})
	if err == nil && (!ok || sha256.Sum256(valueHashes) != b.valuesHash) {
		for p := range b.places { // the culprit could be any of them
			err = r.damage(&part{place: p}, "has values that fail their hash")
		}
	}
	return err
}

func (r *reader) hashed(p *part, want epoch.Hash) (string, error) {
	text, err := r.raw(p, nil)
	if err == nil && sha256.Sum256(column.BytesOf(text)) != want {
		return "", r.damage(p, "fails its hash")
	}
	return text, err
}

// vouch decides whether a new snapshot may share a block's parts. Reading them
// all would cost more than the rest of a fold, so they are taken on trust
// unless one of their packs has shown damage.
func (r *reader) vouch(b *block) error {
	if r.packs == nil {
		r.packs = new([32]knownPack)
	}
	for p := range b.places {
		known := &r.packs[p.pack%serial(len(r.packs))]
		if known.serial != p.pack {
			known.serial, known.pack = p.pack, r.shelf.pack(p.pack)
		}
		if !known.pack.holds(p) || known.pack.suspect.Load() {
			return r.verify(b)
		}
	}
	return r.pace.spend(entryCostBytes)
}

// eachBlock calls check on the blocks, up to the first error.
func eachBlock(blocks []block, check func(*block) error) error {
	for i := range blocks {
		if err := check(&blocks[i]); err != nil {
			return err
		}
	}
	return nil
}
