package snapshot

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// differenceVersion is a difference's first byte. No hash or file depends on it.
const differenceVersion = 6

// Source is a snapshot that peers can fetch from, finished or not.
type Source interface {
	Manifest() *Manifest
	// Difference returns, compressed, what someone who holds the ancestor numbered
	// since needs in order to build a range. If since is 0 it is the whole range.
	Difference(ctx context.Context, rng int, since uint64) ([]byte, error)
}

// encoder is the memory for making one difference.
type encoder struct {
	cells   cellEncoder
	records recordEncoder
}

// spareEncoders saves growing a hundred slices afresh for each of a thousand ranges.
var spareEncoders = sync.Pool{New: func() any { return new(encoder) }}

// difference is the range's new cells, and then its new records.
func difference(r *reader, p *primer, rng int, blocks []block, since uint64) ([]byte, error) {
	enc := spareEncoders.Get().(*encoder)
	defer func() {
		if !enc.records.metBulk {
			spareEncoders.Put(enc)
		}
	}()
	out, err := wire.AppendUvarint([]byte{differenceVersion}, since), r.pace.ctx.Err()
	if err == nil {
		out, err = enc.cells.encode(out, r, p, blocks, since)
	}
	if err == nil && since == 0 {
		out, err = encodeWhole(out, r, blocks)
	} else if err == nil {
		out, err = enc.records.encode(out, r, p, rng, blocks, since)
	}
	if err != nil {
		return nil, fmt.Errorf("read range %d of epoch %d: %w", rng, p.Number, err)
	}
	return out, nil
}

// encodeWhole sends records and long values as they are stored. When many empty
// disks join at once, serving those costs a checksum and a copy. The value hashes are
// left for the receiver to compute, as it has to in any case.
func encodeWhole(out []byte, r *reader, blocks []block) ([]byte, error) {
	const lengthsBytes = 8 // more than a part's two lengths usually take
	size := 0
	for i := range blocks {
		size += int(blocks[i].hot.bytes) + lengthsBytes
		for _, x := range blocks[i].cold {
			size += int(x.share()) + lengthsBytes
		}
	}
	out = slices.Grow(out, size)
	for i := range blocks {
		b := &blocks[i]
		out = wire.AppendUvarint(out, uint64(len(b.cold)))
		for _, x := range slices.Concat([]extent{b.hot.whole()}, b.cold) {
			stored, err := r.alone(&x, column.Fast)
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
func applyWhole(in *wire.Reader, want Range, w *rewriter) error {
	room := want.HotBytes + want.ColdBytes
	nextPart := func(to *packWriter, into *[]byte) (part, string) {
		size, stored := readSize(in), column.BytesOf(in.Text())
		room -= size
		if size > 0 && room >= 0 && len(stored) <= size+1 {
			if raw, err := column.Decompress(into, stored, size, w.phrases); err == nil {
				return part{uint32(size), to.addStored(stored)}, raw
			}
		}
		in.Fail()
		return part{}, ""
	}
	for in.Len() > 0 && w.err == nil {
		var b block
		var hot string
		coldParts := readSize(in)
		b.hot, hot = nextPart(&w.job.hot, &w.hotRoom)
		valueHashes, ok := valueHashesOf(hot, func() string {
			if len(b.cold) == coldParts {
				return ""
			}
			p, raw := nextPart(&w.job.cold, &w.coldRoom)
			b.cold = append(b.cold, p.whole())
			return raw
		})
		if !ok || in.Err() != nil || w.docs >= want.Docs {
			return ErrMismatch
		}
		b.noteAll(hot)
		b.hotHash = sha256.Sum256(column.BytesOf(hot))
		b.valuesHash = sha256.Sum256(valueHashes)
		b.cold = slices.Clone(b.cold)
		if len(valueHashes) > 0 {
			b.valueHashes = w.job.valueHashes.compress(valueHashes, column.Plain, nil)
		}
		w.docs += int(b.docs)
		w.emit(b, "")
		if err := w.pace.spend(b.hotBytes() + b.coldBytes()); err != nil {
			return err
		}
	}
	return w.err
}

// noteAll counts the records of a hot part.
func (b *block) noteAll(hot string) {
	var rec record
	for r := wire.NewReader(hot); r.Len() > 0; b.note(&rec) {
		rec.read(r)
	}
	b.last = strings.Clone(b.last)
}
