package column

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

// Method is a way to compress, and the first byte of what it makes.
type Method byte

const (
	Plain   Method = iota // no compression
	Fast                  // S2
	Dense                 // Zstandard
	Entropy               // FSE: each byte by its frequency alone
	// Text is for prose that will be sent: phrases, with FSE for their positions.
	// If those do badly, it tries Zstandard at twice the usual effort.
	Text
	// Sliceable is for prose that will be stored: phrases, one or two bytes for each.
	// If those do badly, it tries Zstandard. See [Phrases.AppendSlice].
	Sliceable
	repeated // one byte, many times
)

const (
	// minCompressBytes is the size under which compressing is not worth trying.
	minCompressBytes = 48
	// Phrases are tried on a long text only if they halve its first so many bytes.
	probeBytes = 16 << 10
	// Phrases that shrink a text this much beat Zstandard on nearly all small
	// inputs, so it is not tried. See journal 72.
	goodRatio = 3
)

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

// Compress appends raw to dst, in at most one byte more than it has. The phrases may be nil.
func Compress(dst, raw []byte, how Method, phrases *Phrases) []byte {
	start := len(dst)
	if how != Plain && len(raw) > 2 && bytes.Equal(raw[1:], raw[:len(raw)-1]) {
		return append(dst, byte(repeated), raw[0])
	}
	if how != Plain && len(raw) >= minCompressBytes {
		dst = appendBy(dst, raw, how, phrases)
		if len(dst)-start <= len(raw) {
			return dst
		}
	}
	return append(append(dst[:start], byte(Plain)), raw...)
}

func appendBy(dst, raw []byte, how Method, phrases *Phrases) []byte {
	switch how {
	case Fast:
		dst = slices.Grow(append(dst, byte(Fast)), s2.MaxEncodedLen(len(raw)))
		return dst[:len(dst)+len(s2.Encode(dst[len(dst):cap(dst)], raw))]
	case Entropy:
		return appendEntropy(dst, raw)
	case Text:
		return appendProse(dst, raw, phrases, (*Phrases).appendText, denserEncoders)
	case Sliceable:
		return appendProse(dst, raw, phrases, (*Phrases).appendSliceable, denseEncoders)
	}
	return appendZstd(dst, raw, denseEncoders)
}

func appendZstd(dst, raw []byte, encoders *sync.Pool) []byte {
	e := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(e)
	return e.EncodeAll(raw, append(dst, byte(Dense)))
}

func appendEntropy(dst, raw []byte) []byte {
	s := fseEncoders.Get().(*fse.Scratch)
	defer fseEncoders.Put(s)
	out, err := fse.Compress(raw, s)
	if err != nil { // the bytes are all unlike
		return appendZstd(dst, raw, denseEncoders)
	}
	return append(append(dst, byte(Entropy)), out...)
}

// appendProse uses phrases, unless Zstandard does better. They may have been
// learnt from other kinds of document.
func appendProse(dst, raw []byte, phrases *Phrases, code func(*Phrases, []byte, string) []byte, encoders *sync.Pool) []byte {
	start := len(dst)
	if phrases == nil || len(raw) > 4*probeBytes && len(code(phrases, nil, StringOf(raw[:probeBytes]))) > probeBytes/2 {
		return appendZstd(dst, raw, encoders)
	}
	dst = code(phrases, dst, StringOf(raw))
	phrased := len(dst) - start
	if IsGood(phrased, len(raw)) {
		return dst
	}
	both := appendZstd(dst, raw, encoders)
	if general := both[len(dst):]; len(general) < phrased {
		return append(both[:start], general...)
	}
	return both[:len(dst)]
}

// MethodOf says how something was compressed.
func MethodOf(stored []byte) Method {
	if len(stored) == 0 {
		return Plain
	}
	return Method(stored[0])
}

// UsesPhrases reports whether what it makes can be read only with those.
func (m Method) UsesPhrases() bool { return m == Text || m == Sliceable }

// IsGood reports whether phrases have done so well that nothing else is worth trying.
func IsGood(storedBytes, rawBytes int) bool { return storedBytes <= rawBytes/goodRatio }

// slackBytes is room past the output that lets decoders copy in whole words.
const slackBytes = maxPhraseBytes

// Decompress is the inverse of [Compress], given the exact size of the result. If
// there is a room it is used, and the result lasts until it is used again.
func Decompress(room *[]byte, stored []byte, rawBytes int, phrases *Phrases) (string, error) {
	if len(stored) == 0 {
		return "", wire.ErrMalformed
	}
	if room == nil {
		room = new([]byte)
	}
	size := rawBytes + slackBytes
	if cap(*room) < size {
		*room = make([]byte, size)
	}
	raw := (*room)[:0:size]
	err := wire.ErrMalformed
	switch how, body := Method(stored[0]), stored[1:]; {
	case how == Plain:
		raw, err = append(raw, body...), nil
	case how == Fast:
		if n, _ := s2.DecodedLen(body); n == rawBytes {
			raw, err = s2.Decode(raw, body)
		}
	case how == Dense:
		d := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(d)
		raw, err = d.DecodeAll(body, raw)
	case how == Entropy:
		s := fseDecoders.Get().(*fse.Scratch)
		defer fseDecoders.Put(s)
		s.DecompressLimit = rawBytes + 1
		body, err = fse.Decompress(body, s)
		raw = append(raw, body...)
	case how == Text && phrases != nil:
		raw, err = phrases.expandText(raw[:size], StringOf(body))
	case how == Sliceable && phrases != nil:
		raw, err = phrases.expandSliceable(raw[:size], body)
	case how == repeated && len(body) == 1 && rawBytes > 0:
		raw, err = append(raw, body[0]), nil
		for len(raw) < rawBytes {
			raw = append(raw, raw[:min(len(raw), rawBytes-len(raw))]...)
		}
	}
	if err != nil || len(raw) != rawBytes {
		return "", wire.ErrMalformed
	}
	return StringOf(raw), nil
}

// StringOf spares a copy of bytes that will not be written to while the string is in use.
func StringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// BytesOf lends a string to a function that takes bytes and only reads them.
func BytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }
