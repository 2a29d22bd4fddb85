package snapshot

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// reader fetches and checks parts for one goroutine.
type reader struct {
	shelf   *Shelf
	damaged *atomic.Bool // set on meeting damage; may be nil
	cache   *cache       // nil for bulk work, which would only flush it
	pace    *pacer

	buf, hotRoom, coldRoom []byte
	coldOf                 part // the cold part that was read last
	coldText               string

	ahead   []byte // see readAhead
	aheadAt place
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
	if r.isAhead(p.place) {
		if stored := r.ahead[p.offset-r.aheadAt.offset:][:p.bytes]; vfs.Checksum(stored) == p.crc {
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
	case errors.Is(err, syscall.EIO): // a bad sector, which will not pass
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

// readAhead reads the hot parts of the first few blocks at once, as far as they
// lie end to end. If anything is wrong, reading the one part will tell what.
func (r *reader) readAhead(blocks []block) {
	at := blocks[0].hot.place
	if r.isAhead(at) {
		return
	}
	for i := 1; i < len(blocks) && at.bytes < aheadBytes && blocks[i].hot.follows(at); i++ {
		at.bytes += blocks[i].hot.bytes
	}
	r.aheadAt = place{}
	if pk := r.shelf.pack(at.pack); pk.holds(at) {
		r.ahead = slices.Grow(r.ahead[:0], int(at.bytes))[:at.bytes]
		if pk.read(r.ahead, int64(at.offset)) == nil {
			r.aheadAt = at
		}
	}
}

func (r *reader) isAhead(p place) bool {
	a := r.aheadAt
	return p.pack == a.pack && p.offset >= a.offset && int64(p.offset-a.offset)+int64(p.bytes) <= int64(a.bytes)
}

// raw returns a part uncompressed. Bulk work reads gigabytes, so unless there is
// a cache the result lasts only until the same room is used again.
func (r *reader) raw(p *part, room *[]byte) (string, error) {
	if r.cache != nil {
		room = nil
	}
	if text, ok := r.cache.get(p.place); ok {
		return text, nil
	}
	stored, err := r.stored(p)
	if err != nil {
		return "", err
	}
	text, err := decompress(room, stored, int(p.rawBytes))
	if err != nil {
		return "", r.damage(p, "does not decompress")
	}
	r.cache.put(p.place, text)
	return text, r.pace.spend(len(text))
}

// value returns an extent's bytes. With no cache, they last until the next call.
func (r *reader) value(x extent) (string, error) {
	if r.coldOf != x.part {
		r.coldOf = part{}
		text, err := r.raw(&x.part, &r.coldRoom)
		if err != nil {
			return "", err
		}
		r.coldOf, r.coldText = x.part, text
	}
	return r.coldText[x.from : x.from+x.size], nil
}

// alone returns an extent in stored form, with nothing else of its part. That
// takes compressing only if the part has something else. The result is valid
// until the next read.
func (r *reader) alone(x *extent, how method) ([]byte, error) {
	if x.isWhole() {
		return r.stored(&x.part)
	}
	text, err := r.value(*x)
	if err != nil {
		return nil, err
	}
	r.buf = compress(r.buf[:0], bytesOf(text), how)
	return r.buf, nil
}

// verify checks a block against its hashes, which are stronger than checksums.
func (r *reader) verify(b *block) error {
	hot, err := r.hashed(&b.hot, b.hotHash)
	if err != nil {
		return err
	}
	if b.seals.rawBytes > 0 {
		if _, err := r.hashed(&b.seals, b.sealsHash); err != nil {
			return err
		}
	}
	left := b.cold
	seals, ok := sealsOf(hot, func() (text string) {
		if len(left) > 0 {
			text, err = r.value(left[0])
			left = left[1:]
		}
		return text
	})
	if err == nil && (!ok || sha256.Sum256(seals) != b.sealsHash) {
		for p := range b.parts { // the culprit could be any of them
			err = r.damage(p, "has values that fail their hash")
		}
	}
	return err
}

func (r *reader) hashed(p *part, want epoch.Hash) (string, error) {
	text, err := r.raw(p, nil)
	if err == nil && sha256.Sum256(bytesOf(text)) != want {
		return "", r.damage(p, "fails its hash")
	}
	return text, err
}

// vouch decides whether a new snapshot may share a block's parts. Reading them
// all would cost more than the rest of a fold, so they are taken on trust
// unless one of their packs has shown damage.
func (r *reader) vouch(b *block) error {
	var pk *pack
	var n serial
	for p := range b.parts {
		if p.pack != n {
			n, pk = p.pack, r.shelf.pack(p.pack)
		}
		if !pk.holds(p.place) || pk.suspect.Load() {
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
