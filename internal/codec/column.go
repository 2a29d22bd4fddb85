package codec

import (
	"errors"
	"strings"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// How a column is stored.
const (
	storedPlain = iota
	storedRepeat
	storedHuffman
	storedZstd
)

const (
	// Shorter columns cannot pay for a Huffman table, or for zstd's header.
	minHuffmanBytes = 24
	minZstdBytes    = 256

	zstdWindowBytes = 1 << 20
)

// Coders are large, and links many, so the process shares them.
var (
	huffmanWriters = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone} }}
	huffmanReaders = sync.Pool{New: func() any { return new(huff0.Scratch) }}

	// A batch is compressed for one link, but a run once for the whole swarm.
	quickWriters    = sync.Pool{New: func() any { return newZstdWriter(zstd.SpeedFastest) }}
	thoroughWriters = sync.Pool{New: func() any { return newZstdWriter(zstd.SpeedBetterCompression) }}

	zstdReaders = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxWindow(zstdWindowBytes)))
	}}
)

func newZstdWriter(level zstd.EncoderLevel) *zstd.Encoder {
	return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false),
		zstd.WithEncoderLevel(level), zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(zstdWindowBytes)))
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// AppendColumn adds a column of small numbers to b. Such columns are skewed
// but hardly repeat, so a Huffman code does all that zstd would, sooner.
func AppendColumn(b, column []byte) []byte {
	if len(column) < minHuffmanBytes {
		return appendStored(b, column, storedPlain, nil)
	}
	if len(column) > huff0.BlockSizeMax {
		return appendZstdColumn(b, column, &quickWriters)
	}
	scratch := huffmanWriters.Get().(*huff0.Scratch)
	defer huffmanWriters.Put(scratch)
	packed, _, err := huff0.Compress1X(column, scratch)
	switch {
	case err == nil:
		return appendStored(b, column, storedHuffman, packed)
	case errors.Is(err, huff0.ErrUseRLE):
		return appendStored(b, column, storedRepeat, column[:1])
	default:
		return appendStored(b, column, storedPlain, nil)
	}
}

// AppendTextColumn is [AppendColumn] for bytes that do repeat.
func AppendTextColumn(b, column []byte) []byte { return appendZstdColumn(b, column, &quickWriters) }

func appendZstdColumn(b, column []byte, writers *sync.Pool) []byte {
	if len(column) < minZstdBytes {
		return AppendColumn(b, column)
	}
	w := writers.Get().(*zstd.Encoder)
	defer writers.Put(w)
	return appendStored(b, column, storedZstd, w.EncodeAll(column, nil))
}

func appendStored(b, column []byte, how uint64, packed []byte) []byte {
	if how == storedPlain || len(packed) >= len(column) {
		return append(wire.AppendUvarint(b, uint64(len(column))<<2), column...)
	}
	return wire.AppendString(wire.AppendUvarint(b, uint64(len(column))<<2|how), packed)
}

// ReadColumn is the inverse of [AppendColumn] and [AppendTextColumn]. It fails r if the column is
// longer than limit.
func ReadColumn(r *wire.Reader, limit int) string {
	head := r.Uvarint()
	if head>>2 > uint64(limit) {
		r.Fail()
		return ""
	}
	size, how := int(head>>2), head&3
	if how == storedPlain {
		return r.Fixed(size)
	}
	column, err := expand(how, r.Text(), size)
	if err != nil || len(column) != size {
		r.Fail()
		return ""
	}
	return column
}

func expand(how uint64, packed string, size int) (string, error) {
	switch {
	case how == storedRepeat && len(packed) == 1:
		return strings.Repeat(packed, size), nil
	case how == storedHuffman && size <= huff0.BlockSizeMax:
		scratch := huffmanReaders.Get().(*huff0.Scratch)
		defer huffmanReaders.Put(scratch)
		table, codes, err := huff0.ReadTable([]byte(packed), scratch)
		if err != nil {
			return "", err
		}
		column, err := table.Decoder().Decompress1X(make([]byte, 0, size), codes)
		return string(column), err
	case how == storedZstd:
		r := zstdReaders.Get().(*zstd.Decoder)
		defer zstdReaders.Put(r)
		column, err := r.DecodeAll([]byte(packed), make([]byte, 0, size))
		return string(column), err
	}
	return "", wire.ErrMalformed
}
