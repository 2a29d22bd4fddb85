package snapshot

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"tideline/internal/vfs"
)

// reader fetches and checks parts for one goroutine.
type reader struct {
	shelf   *Shelf
	damaged *atomic.Bool // set on meeting damage; may be nil
	cache   *cache       // nil for bulk work, which would only flush it
	pace    *pacer

	buf      []byte
	coldOf   *part // the cold part that was read last
	coldText string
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
	pk := r.shelf.pack(p.pack)
	if !pk.holds(p.place) {
		return nil, r.damage(p, "is missing")
	}
	r.buf = slices.Grow(r.buf[:0], int(p.bytes))[:p.bytes]
	switch err := pk.read(r.buf, int64(p.offset)); {
	case errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist):
		return nil, r.damage(p, "is missing")
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", pk.path, err)
	case vfs.Checksum(r.buf) != p.crc:
		return nil, r.damage(p, "fails its checksum")
	}
	return r.buf, nil
}

// raw returns a part uncompressed.
func (r *reader) raw(p *part) (string, error) {
	if text, ok := r.cache.get(p.hash); ok {
		return text, nil
	}
	stored, err := r.stored(p)
	if err != nil {
		return "", err
	}
	text, err := decompress(stored, int(p.rawBytes))
	if err != nil {
		return "", r.damage(p, "does not decompress")
	}
	r.cache.put(p.hash, text)
	return text, r.pace.spend(len(text))
}

// value returns an extent's bytes.
func (r *reader) value(x extent) (string, error) {
	if r.coldOf != x.part {
		text, err := r.raw(x.part)
		if err != nil {
			return "", err
		}
		r.coldOf, r.coldText = x.part, text
	}
	return r.coldText[x.offset : x.offset+x.size], nil
}

// verify checks a part against its hash, which is stronger than its checksum.
func (r *reader) verify(p *part) error {
	text, err := r.raw(p)
	if err == nil && sha256.Sum256(bytesOf(text)) != p.hash {
		return r.damage(p, "fails its hash")
	}
	return err
}

// vouch decides whether a new snapshot may share a part. Reading every such
// part would cost more than the rest of a fold, so it is taken on trust unless
// its pack has shown damage.
func (r *reader) vouch(p *part) error {
	if pk := r.shelf.pack(p.pack); pk.holds(p.place) && !pk.suspect.Load() {
		return r.pace.spend(entryCostBytes)
	}
	return r.verify(p)
}

// eachPart calls check on the blocks' parts, up to the first error.
func eachPart(blocks []block, check func(*part) error) error {
	for i := range blocks {
		for p := range blocks[i].parts {
			if err := check(p); err != nil {
				return err
			}
		}
	}
	return nil
}
