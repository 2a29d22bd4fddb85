package snapshot

import (
	"bytes"
	"slices"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/fse"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// method is the first byte of anything compressed.
type method byte

const (
	plain   method = iota
	fast           // S2
	dense          // Zstandard
	entropy        // FSE: each byte by its frequency alone
	phrased        // positions in the manifest's phrases; only for a delta's columns
	denser         // Zstandard with twice the effort; it is marked as dense
)

// minCompressBytes is the size under which compressing is not worth trying.
const minCompressBytes = 48

// The coders are costly to make. One shared coder would hold a set of tables for
// each processor and take them in turn, so that none was ever in the cache; a pool
// hands back the one that was used last.
var (
	denseEncoders  = zstdEncoders(zstd.SpeedFastest)
	denserEncoders = zstdEncoders(zstd.SpeedDefault)
	zstdDecoders   = sync.Pool{New: func() any {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)))
	}}
)

func zstdEncoders(level zstd.EncoderLevel) *sync.Pool {
	return &sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(level), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true)))
	}}
}

func appendZstd(dst, raw []byte, encoders *sync.Pool) []byte {
	e := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	return e.EncodeAll(raw, dst)
}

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
func compress(dst, raw []byte, how method) []byte {
	start := len(dst)
	if len(raw) < minCompressBytes {
		how = plain
	}
	if how == entropy && isMonotonous(raw) {
		how = dense
	}
	switch dst = append(dst, byte(how)); how {
	case fast:
		dst = slices.Grow(dst, s2.MaxEncodedLen(len(raw)))
		dst = dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], raw))]
	case dense:
		dst = appendZstd(dst, raw, denseEncoders)
	case denser:
		dst[start] = byte(dense)
		dst = appendZstd(dst, raw, denserEncoders)
	case entropy:
		s := fseEncoders.Get().(*fse.Scratch)
		defer fseEncoders.Put(s)
		out, err := fse.Compress(raw, s)
		if err != nil { // the bytes are all unlike
			return compress(dst[:start], raw, dense)
		}
		dst = append(dst, out...)
	}
	if how != plain && len(dst)-start <= len(raw) {
		return dst
	}
	return append(append(dst[:start], byte(plain)), raw...)
}

// isMonotonous reports whether nearly all the bytes are alike. Copying such runs
// takes a fraction of the time that coding each byte does.
func isMonotonous(raw []byte) bool {
	return bytes.Count(raw, raw[len(raw)/2:][:1]) >= len(raw)-len(raw)/256
}

// zstdSlack is room past the output that lets the decoder copy in whole words.
const zstdSlack = 16

// decompress is the inverse of compress, given the exact size of the result. If
// there is a room it is used, and the result lasts until it is used again.
func decompress(room *[]byte, stored []byte, rawBytes int) (string, error) {
	if len(stored) == 0 {
		return "", wire.ErrMalformed
	}
	if room == nil {
		room = new([]byte)
	}
	size := rawBytes + zstdSlack
	if cap(*room) < size {
		*room = make([]byte, size)
	}
	raw := (*room)[:0:size]
	var err error
	switch body := stored[1:]; method(stored[0]) {
	case plain:
		raw = append(raw, body...)
	case fast:
		if n, _ := s2.DecodedLen(body); n != rawBytes {
			return "", wire.ErrMalformed
		}
		raw, err = s2.Decode(raw, body)
	case dense:
		d := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(d)
		raw, err = d.DecodeAll(body, raw)
	case entropy:
		s := fseDecoders.Get().(*fse.Scratch)
		defer fseDecoders.Put(s)
		s.DecompressLimit = rawBytes + 1
		body, err = fse.Decompress(body, s)
		raw = append(raw, body...)
	default:
		return "", wire.ErrMalformed
	}
	if err != nil || len(raw) != rawBytes {
		return "", wire.ErrMalformed
	}
	return stringOf(raw), nil
}

// stringOf spares a copy of bytes that will not be written to while the string is in use.
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// bytesOf lends a string to a function that takes bytes and only reads them.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
