// Package wire holds the primitives that every disk and network format is
// made of: varints, little-endian words and length-prefixed strings.
//
// A [Reader] never panics and never allocates more than its input justifies,
// so a decoder reads all its fields and checks for an error once, at the end.
package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed means that bytes do not follow their format.
var ErrMalformed = errors.New("malformed bytes")

// AppendUvarint adds v in 7-bit groups, lowest first.
func AppendUvarint(b []byte, v uint64) []byte { return binary.AppendUvarint(b, v) }

// AppendVarint adds v zigzag-coded, so that small negatives stay short.
func AppendVarint(b []byte, v int64) []byte { return binary.AppendVarint(b, v) }

// AppendUint64 adds v as eight little-endian bytes.
func AppendUint64(b []byte, v uint64) []byte { return binary.LittleEndian.AppendUint64(b, v) }

// AppendString adds s after its length.
func AppendString[S string | []byte](b []byte, s S) []byte {
	return append(AppendUvarint(b, uint64(len(s))), s...)
}

// AppendBool adds one byte, 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Reader consumes a string from the front. It reads from a string so that what
// it returns can share that memory safely. After an error all reads give zero.
type Reader struct {
	input  string
	at     int // moving an index is cheaper than reslicing, which writes a pointer
	failed bool
}

// NewReader starts at the first byte of s.
func NewReader(s string) *Reader { return &Reader{input: s} }

// Len is the number of bytes left.
func (r *Reader) Len() int { return len(r.input) - r.at }

// Rest is the input that has not been read.
func (r *Reader) Rest() string { return r.input[r.at:] }

// Fail marks the input malformed, for rules that only the caller knows.
func (r *Reader) Fail() {
	r.at = len(r.input)
	r.failed = true
}

// Err reports whether any read so far went wrong.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is [Reader.Err], except that bytes left over are an error too.
func (r *Reader) Done() error {
	if r.Len() > 0 {
		r.Fail()
	}
	return r.Err()
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.Len() == 0 {
		r.Fail()
		return 0
	}
	r.at++
	return r.input[r.at-1]
}

// Bool is the inverse of [AppendBool].
func (r *Reader) Bool() bool {
	c := r.Byte()
	if c > 1 {
		r.Fail()
	}
	return c == 1
}

// Uvarint is the inverse of [AppendUvarint].
func (r *Reader) Uvarint() uint64 {
	var v uint64
	for at, shift := r.at, uint(0); uint(at) < uint(len(r.input)) && shift < 64; at, shift = at+1, shift+7 {
		c := r.input[at]
		v |= uint64(c&0x7f) << shift
		if c < 0x80 {
			r.at = at + 1
			return v
		}
	}
	r.Fail()
	return 0
}

// ShortBytes is the size of a word.
const ShortBytes = 8

// ShortUvarint decodes the varint that a word starts with. Its size is over [ShortBytes] if it does not end there.
func ShortUvarint(word uint64) (v uint64, size int) {
	ends := ^word & 0x8080808080808080
	word &= ends ^ (ends - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x0fffffff | word>>32<<28, bits.TrailingZeros64(ends)>>3 + 1
}

func word(s string) uint64 {
	return binary.LittleEndian.Uint64([]byte(s))
}

// WordAt returns eight bytes of s, which must have so many in all. Those beyond its end are zero.
func WordAt(s string, at int) uint64 {
	from := min(at, len(s)-ShortBytes)
	return word(s[from:from+ShortBytes]) >> (8 * uint(at-from))
}

// Pair is [Reader.Uint64] and then [Reader.Uvarint], in half their time.
func (r *Reader) Pair() (first, second uint64) {
	if r.Len() >= 16 {
		s := r.input[r.at : r.at+16]
		if v, size := ShortUvarint(word(s[8:])); size <= ShortBytes {
			r.at += 8 + size
			return word(s), v
		}
	}
	return r.Uint64(), r.Uvarint()
}

// longUvarint is [Reader.Uvarint] for one that probably takes several bytes.
func (r *Reader) longUvarint() uint64 {
	if r.Len() >= 8 {
		if v, size := ShortUvarint(word(r.input[r.at : r.at+8])); size <= ShortBytes {
			r.at += size
			return v
		}
	}
	return r.Uvarint()
}

// Varint is the inverse of [AppendVarint].
func (r *Reader) Varint() int64 {
	v := r.longUvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// Uint64 is the inverse of [AppendUint64].
func (r *Reader) Uint64() uint64 {
	s := r.Fixed(8)
	if len(s) < 8 {
		return 0
	}
	return word(s)
}

// Fixed reads exactly n bytes.
func (r *Reader) Fixed(n int) string {
	if n < 0 || n > r.Len() {
		r.Fail()
		return ""
	}
	r.at += n
	return r.input[r.at-n : r.at]
}

// Text is the inverse of [AppendString]. The result shares the input's memory.
func (r *Reader) Text() string {
	if at := r.at; uint(at) < uint(len(r.input)) { // most lengths take one byte
		if n := int(r.input[at]); n < 0x80 && n < r.Len() {
			r.at += 1 + n
			return r.input[at+1 : r.at]
		}
	}
	return r.Fixed(r.Count(1))
}

// Count reads the length of a list whose items take at least itemBytes each,
// and refuses one that the remaining input could not hold.
func (r *Reader) Count(itemBytes int) int {
	n := r.Uvarint()
	if n > uint64(r.Len()) || n*uint64(itemBytes) > uint64(r.Len()) {
		r.Fail()
		return 0
	}
	return int(n)
}
