package snapshot

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// A difference starts with its version. No hash depends on that. Backups hold whole ranges, which all have the first.
const (
	firstVersion = 7
	// rankedVersion names writers by rank, and keeps the values of the tail apart: see delta_tail.go.
	rankedVersion = 8
)

// differenceVersion is for a difference since an epoch.
func (m *Manifest) differenceVersion(since uint64) byte {
	if since == 0 || m.Format.Before(epoch.Format11) {
		return firstVersion
	}
	return rankedVersion
}

// Source is a snapshot that peers can fetch from, finished or not.
type Source interface {
	Manifest() *Manifest
	// Difference returns, compressed, what someone who holds the ancestor numbered
	// since needs in order to build a range. If since is 0 it is the whole range.
	Difference(ctx context.Context, rng int, since uint64) ([]byte, error)
	// TailPart returns what [WithoutTail] takes off the range's difference from the parent, for a third of the work.
	TailPart(ctx context.Context, rng int) ([]byte, error)
}

// encoder is the memory for making one difference.
type encoder struct {
	cells   cellEncoder
	records recordEncoder
	whole   [1]column.Writer
	buffers reader // one that has nothing else
}

// spareEncoders saves growing a hundred slices afresh for each of a thousand ranges.
var spareEncoders = sync.Pool{New: func() any { return new(encoder) }}

// difference is the range's new cells, its new records, and then any values of the tail.
func difference(r *reader, p *primer, rng int, blocks []block, since uint64) ([]byte, error) {
	return encoding(r, p, rng, func(enc *encoder) ([]byte, error) {
		if err := enc.cells.encode(r, p, blocks, since, false); err != nil {
			return nil, err
		}
		out := enc.cells.common.appendTo(wire.AppendUvarint([]byte{p.differenceVersion(since)}, since))
		if since == 0 {
			return enc.encodeWhole(out, r, blocks)
		}
		out, err := enc.records.encode(out, r, p, rng, blocks, since)
		if p.HasTailPart(since) {
			out = enc.cells.tail.appendTo(out)
		}
		return out, err
	})
}

func tailPart(r *reader, p *primer, rng int, blocks []block) ([]byte, error) {
	return encoding(r, p, rng, func(enc *encoder) ([]byte, error) {
		if !p.HasTailPart(p.Number - 1) {
			return nil, nil
		}
		err := enc.cells.encode(r, p, blocks, p.Number-1, true)
		return enc.cells.tail.appendTo(nil), err
	})
}

// encoding lends an encoder for one range, and its buffers to the reader.
func encoding(r *reader, p *primer, rng int, encode func(*encoder) ([]byte, error)) (out []byte, err error) {
	enc := spareEncoders.Get().(*encoder)
	r.takeBuffers(&enc.buffers)
	if err = r.pace.ctx.Err(); err == nil {
		out, err = encode(enc)
	}
	if !enc.records.metBulk {
		enc.buffers.takeBuffers(r)
		spareEncoders.Put(enc)
	}
	if err != nil {
		return nil, fmt.Errorf("read range %d of epoch %d: %w", rng, p.Number, err)
	}
	return out, nil
}

// encodeWhole sends long values as they are stored, so that serving those to many empty
// disks at once costs a checksum and a copy. Records are stored for speed, and are sent
// compressed together. The value hashes are left for the receiver to compute, as it has to in any case.
func (enc *encoder) encodeWhole(out []byte, r *reader, blocks []block) ([]byte, error) {
	const lengthsBytes = 8 // more than a part's two lengths usually take
	size := 0
	records := &enc.whole[0]
	records.Bytes = records.Bytes[:0]
	for i := range blocks {
		hot, err := r.blanked(blocks[i:])
		if err != nil {
			return nil, err
		}
		records.Text(hot)
		size += int(blocks[i].hot.bytes) + lengthsBytes
		for _, x := range blocks[i].cold {
			size += int(x.share()) + lengthsBytes
		}
	}
	out = column.AppendAll(slices.Grow(out, size), enc.whole[:], func(int) column.Method { return column.Dense }, nil)
	records.Bytes = emptied(records.Bytes)
	for i := range blocks {
		out = wire.AppendUvarint(out, uint64(len(blocks[i].cold)))
		for _, x := range blocks[i].cold {
			stored, err := r.alone(&x, column.Fast)
			if err != nil {
				return nil, err
			}
			out = wire.AppendString(wire.AppendUvarint(out, uint64(x.size)), stored)
		}
	}
	return out, nil
}

// applyWhole is the inverse of encodeWhole. It decompresses every cold part to hash
// it, but stores what it was sent. The caller checks the range's hash.
func (dec *recordDecoder) applyWhole(in *wire.Reader, want Range, w *rewriter) error {
	dec.in.Read(in, 2*want.HotBytes, nil)
	records := &dec.in.Cols[0]
	room := want.ColdBytes
	nextPart := func() (part, string) {
		size, stored := readSize(in), column.BytesOf(in.Text())
		room -= size
		if size > 0 && room >= 0 && len(stored) <= size+1 {
			if raw, err := column.Decompress(&w.coldRoom, stored, size, w.dictionaries.current); err == nil {
				return part{uint32(size), w.job.cold.addStored(stored)}, raw
			}
		}
		in.Fail()
		return part{}, ""
	}
	for in.Len() > 0 && w.err == nil {
		var b block
		hot := records.Text()
		coldParts := readSize(in)
		valueHashes, ok := valueHashesOf(hot, func() string {
			if len(b.cold) == coldParts {
				return ""
			}
			p, raw := nextPart()
			b.cold = append(b.cold, p.whole())
			return raw
		})
		if !ok || hot == "" || in.Err() != nil || w.docs >= want.Docs {
			return ErrMismatch
		}
		b.noteAll(hot)
		b.hot.part = w.job.hot.compress(column.BytesOf(hot), column.Fast, nil)
		b.hotHash = sha256.Sum256(column.BytesOf(hot))
		b.valuesHash = sha256.Sum256(valueHashes)
		b.cold = slices.Clone(b.cold)
		if len(valueHashes) > 0 {
			b.valueHashes.part = w.job.valueHashes.compress(valueHashes, column.Plain, nil)
		}
		w.docs += int(b.docs)
		w.carryCells("", "", int(b.docs))
		w.emit(b, column.StringOf(w.cells))
		if err := w.pace.spend(b.hotBytes() + b.coldBytes()); err != nil {
			return err
		}
	}
	if !dec.in.Done() {
		return w.errOr(ErrMismatch)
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
