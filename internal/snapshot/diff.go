package snapshot

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"tideline/internal/wire"
)

// Source is a snapshot that peers can fetch from, finished or not.
type Source interface {
	Manifest() *Manifest
	// Has reports whether Diff can serve the range.
	Has(rng int) bool
	// Diff returns, compressed, what someone who holds the ancestor numbered
	// since needs in order to build a range. If since is 0 it is the whole range.
	Diff(ctx context.Context, rng int, since uint64) ([]byte, error)
}

func diff(r *reader, m *Manifest, rng int, blocks []block, since uint64) ([]byte, error) {
	out := wire.AppendUvarint([]byte{version}, since)
	err := r.pace.ctx.Err()
	if err == nil && since == 0 {
		out, err = encodeWhole(out, r, blocks)
	} else if err == nil {
		out, err = encodeDelta(out, r, m, rng, blocks, since)
	}
	if err != nil {
		return nil, fmt.Errorf("read range %d of epoch %d: %w", rng, m.Number, err)
	}
	return out, nil
}

// encodeWhole sends parts as they are stored. When many empty disks join at
// once, serving them costs a checksum and a copy.
func encodeWhole(out []byte, r *reader, blocks []block) ([]byte, error) {
	const lengthsBytes = 8 // more than a part's two lengths usually take
	size := len(out)
	for i := range blocks {
		for p := range blocks[i].parts {
			size += int(p.bytes) + lengthsBytes
		}
	}
	out = append(make([]byte, 0, size), out...)
	for i := range blocks {
		out = wire.AppendUvarint(out, uint64(len(blocks[i].cold)))
		for p := range blocks[i].parts {
			stored, err := r.stored(p)
			if err != nil {
				return nil, err
			}
			out = wire.AppendString(wire.AppendUvarint(out, uint64(p.rawBytes)), stored)
		}
	}
	return out, nil
}

// applyWhole is the inverse of encodeWhole. It decompresses every part to hash
// it, but stores what it was sent. The caller checks the range's hash.
func applyWhole(in *wire.Reader, want Range, j *job, pace *pacer) ([]block, error) {
	var blocks []block
	room, partsLeft := want.HotBytes+want.ColdBytes, 2*want.Docs
	for in.Len() > 0 {
		coldParts := readSize(in)
		if partsLeft -= 1 + coldParts; partsLeft < 0 {
			return nil, ErrMismatch
		}
		b := block{cold: make([]part, coldParts)}
		for p := range b.parts {
			size, stored := readSize(in), bytesOf(in.Text())
			if room -= size; room < 0 || len(stored) > size+1 {
				return nil, ErrMismatch
			}
			raw, err := decompress(stored, size)
			if err != nil {
				return nil, ErrMismatch
			}
			p.rawBytes, p.hash = uint32(size), sha256.Sum256(bytesOf(raw))
			if p == &b.hot {
				p.place = j.hot.addStored(stored)
				b.noteAll(raw)
			} else {
				p.place = j.cold.addStored(stored)
			}
			if err := pace.spend(size); err != nil {
				return nil, err
			}
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

// noteAll counts the records of a hot part.
func (b *block) noteAll(hot string) {
	var rec record
	for r := wire.NewReader(hot); r.Len() > 0; b.note(&rec) {
		rec.read(r)
	}
	b.last = strings.Clone(b.last)
}
