package snapshot

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"tideline/internal/wire"
)

// codec is the first byte of anything compressed.
type codec byte

const (
	plain   codec = iota
	fast          // S2
	dense         // Zstandard
	entropy       // FSE: each byte by its frequency alone

	// Nearly every hot part is rewritten by every fold.
	hotCodec = fast
)

// minCompressBytes is the size under which compressing is not worth trying.
const minCompressBytes = 48

// The coders are safe for concurrent use, and costly to make.
var (
	zstdEncoder = sync.OnceValue(func() *zstd.Encoder {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true)))
	})
	zstdDecoder = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true)))
	})
)

// FSE tables are built for every use, so small ones are worth a little precision.
const fseTableLog = 10

var (
	fseEncoders = sync.Pool{New: func() any { return &fse.Scratch{TableLog: fseTableLog} }}
	fseDecoders = sync.Pool{New: func() any { return new(fse.Scratch) }}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// compress appends raw to dst, in at most one byte more than it has.
func compress(dst, raw []byte, c codec) []byte {
	start := len(dst)
	if len(raw) < minCompressBytes {
		c = plain
	}
	switch dst = append(dst, byte(c)); c {
	case fast:
		dst = slices.Grow(dst, s2.MaxEncodedLen(len(raw)))
		dst = dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], raw))]
	case dense:
		dst = zstdEncoder().EncodeAll(raw, dst)
	case entropy:
		s := fseEncoders.Get().(*fse.Scratch)
		defer fseEncoders.Put(s)
		out, err := fse.Compress(raw, s)
		if err != nil { // the bytes are all alike, or all unlike
			return compress(dst[:start], raw, dense)
		}
		dst = append(dst, out...)
	}
	if c != plain && len(dst)-start <= len(raw) {
		return dst
	}
	return append(append(dst[:start], byte(plain)), raw...)
}

// zstdSlack is room past the output that lets the decoder copy in whole words.
const zstdSlack = 16

// decompress is the inverse of compress, given the exact size of the result.
func decompress(stored []byte, rawBytes int) (string, error) {
	if len(stored) == 0 {
		return "", wire.ErrMalformed
	}
	var raw []byte
	var err error
	switch body := stored[1:]; codec(stored[0]) {
	case plain:
		raw = slices.Clone(body)
	case fast:
		if n, _ := s2.DecodedLen(body); n != rawBytes {
			return "", wire.ErrMalformed
		}
		raw, err = s2.Decode(nil, body)
	case dense:
		raw, err = zstdDecoder().DecodeAll(body, make([]byte, 0, rawBytes+zstdSlack))
	case entropy:
		s := fseDecoders.Get().(*fse.Scratch)
		defer fseDecoders.Put(s)
		s.DecompressLimit = rawBytes + 1
		raw, err = fse.Decompress(body, s)
		raw = slices.Clone(raw)
	default:
		return "", wire.ErrMalformed
	}
	if err != nil || len(raw) != rawBytes {
		return "", wire.ErrMalformed
	}
	return stringOf(raw), nil
}

// stringOf spares a copy of bytes that will never be written to again.
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// bytesOf lends a string to a function that takes bytes and only reads them.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
