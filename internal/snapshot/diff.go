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
	const lengthsBytes = 16 // more than a block's four lengths usually take
	size := len(out)
	for i := range blocks {
		size += int(blocks[i].hot.bytes) + int(blocks[i].cold.bytes) + lengthsBytes
	}
	out = append(make([]byte, 0, size), out...)
	for i := range blocks {
		b := &blocks[i]
		out = wire.AppendUvarint(wire.AppendUvarint(out, uint64(b.hot.rawBytes)), uint64(b.cold.rawBytes))
		for p := range b.parts {
			stored, err := r.stored(p)
			if err != nil {
				return nil, err
			}
			out = wire.AppendString(out, stored)
		}
	}
	return out, nil
}

// applyWhole is the inverse of encodeWhole. It decompresses every part to hash
// it, but stores what it was sent. The caller checks the range's hash.
func applyWhole(in *wire.Reader, want Range, j *job, pace *pacer) ([]block, error) {
	var blocks []block
	for room := want.HotBytes + want.ColdBytes; in.Len() > 0; {
		var b block
		hotBytes, coldBytes := readSize(in), readSize(in)
		if room -= hotBytes + coldBytes; room < 0 || hotBytes == 0 || len(blocks) == want.Docs {
			return nil, ErrMismatch
		}
		b.hot.rawBytes, b.cold.rawBytes = uint32(hotBytes), uint32(coldBytes)
		for p := range b.parts {
			stored := bytesOf(in.Text())
			raw, err := decompress(stored, int(p.rawBytes))
			if err != nil || len(stored) > len(raw)+1 {
				return nil, ErrMismatch
			}
			p.hash = sha256.Sum256(bytesOf(raw))
			if p == &b.cold {
				p.place = j.cold.addStored(stored)
				continue
			}
			p.place = j.hot.addStored(stored)
			for hot := wire.NewReader(raw); hot.Len() > 0; {
				var rec record
				rec.read(hot)
				b.note(&rec)
			}
			b.last = strings.Clone(b.last)
		}
		blocks = append(blocks, b)
		if err := pace.spend(hotBytes + coldBytes); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}
