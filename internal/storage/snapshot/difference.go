package snapshot

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// differenceVersion is a difference's first byte. No hash or file depends on it.
const differenceVersion = 4

// Source is a snapshot that peers can fetch from, finished or not.
type Source interface {
	Manifest() *Manifest
	// Difference returns, compressed, what someone who holds the ancestor numbered
	// since needs in order to build a range. If since is 0 it is the whole range.
	Difference(ctx context.Context, rng int, since uint64) ([]byte, error)
}

func difference(r *reader, p *primer, rng int, blocks []block, since uint64) ([]byte, error) {
	out := wire.AppendUvarint([]byte{differenceVersion}, since)
	err := r.pace.ctx.Err()
	if err == nil && since == 0 {
		out, err = encodeWhole(out, r, blocks)
	} else if err == nil {
		out, err = encodeDelta(out, r, p, rng, blocks, since)
	}
	if err != nil {
		return nil, fmt.Errorf("read range %d of epoch %d: %w", rng, p.Number, err)
	}
	return out, nil
}

// encodeWhole sends parts as they are stored. When many empty disks join at
// once, serving them costs a checksum and a copy. The seals are left for the
// receiver to compute, as it has to in any case.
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
		b := &blocks[i]
		out = wire.AppendUvarint(out, uint64(len(b.cold)))
		for _, x := range slices.Concat([]extent{b.hot.whole()}, b.cold) {
			stored, err := r.alone(&x, fast)
			if err != nil {
				return nil, err
			}
			out = wire.AppendString(wire.AppendUvarint(out, uint64(x.size)), stored)
		}
	}
	return out, nil
}

// applyWhole is the inverse of encodeWhole. It decompresses every part to hash
// it, but stores what it was sent. The caller checks the range's hash.
func applyWhole(in *wire.Reader, want Range, j *job, pace *pacer) ([]block, error) {
	var blocks []block
	room := want.HotBytes + want.ColdBytes
	var hotRoom, coldRoom []byte
	nextPart := func(to *packWriter, into *[]byte) (part, string) {
		size, stored := readSize(in), bytesOf(in.Text())
		if room -= size; size > 0 && room >= 0 && len(stored) <= size+1 {
			if raw, err := decompress(into, stored, size); err == nil {
				return part{uint32(size), to.addStored(stored)}, raw
			}
		}
		in.Fail()
		return part{}, ""
	}
	for in.Len() > 0 {
		var b block
		var hot string
		coldParts := readSize(in)
		b.hot, hot = nextPart(&j.hot, &hotRoom)
		seals, ok := sealsOf(hot, func() string {
			if len(b.cold) == coldParts {
				return ""
			}
			p, raw := nextPart(&j.cold, &coldRoom)
			b.cold = append(b.cold, p.whole())
			return raw
		})
		if !ok || in.Err() != nil || len(blocks) == want.Docs {
			return nil, ErrMismatch
		}
		b.noteAll(hot)
		b.hotHash, b.sealsHash, b.cold = sha256.Sum256(bytesOf(hot)), sha256.Sum256(seals), slices.Clone(b.cold)
		if len(seals) > 0 {
			b.seals = j.seals.compress(seals, plain)
		}
		blocks = append(blocks, b)
		if err := pace.spend(b.hotBytes() + b.coldBytes()); err != nil {
			return nil, err
		}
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
