// Package wire holds the primitives that every disk and network format is
// made of: varints, little-endian words and length-prefixed strings.
//
// A [Reader] never panics and never allocates more than its input justifies,
// so a decoder reads all its fields and checks for an error once, at the end.
package wire

import (
	"encoding/binary"
	"errors"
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
	rest   string
	failed bool
}

// NewReader starts at the first byte of s.
func NewReader(s string) *Reader { return &Reader{rest: s} }

// Len is the number of bytes left.
func (r *Reader) Len() int { return len(r.rest) }

// Rest is the input that has not been read.
func (r *Reader) Rest() string { return r.rest }

// Fail marks the input malformed, for rules that only the caller knows.
func (r *Reader) Fail() { r.rest, r.failed = "", true }

// Err reports whether any read so far went wrong.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Done is [Reader.Err], except that bytes left over are an error too.
func (r *Reader) Done() error {
	if r.rest != "" {
		r.Fail()
	}
	return r.Err()
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if r.rest == "" {
		r.Fail()
		return 0
	}
	c := r.rest[0]
	r.rest = r.rest[1:]
	return c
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
	for i := 0; i < len(r.rest) && i < binary.MaxVarintLen64; i++ {
		c := r.rest[i]
		v |= uint64(c&0x7f) << (7 * uint(i))
		if c < 0x80 {
			r.rest = r.rest[i+1:]
			return v
		}
	}
	r.Fail()
	return 0
}

// Varint is the inverse of [AppendVarint].
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// Uint64 is the inverse of [AppendUint64].
func (r *Reader) Uint64() uint64 {
	s := r.Fixed(8)
	if len(s) < 8 {
		return 0
	}
	return uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 |
		uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
}

// Fixed reads exactly n bytes.
func (r *Reader) Fixed(n int) string {
	if n < 0 || n > len(r.rest) {
		r.Fail()
		return ""
	}
	s := r.rest[:n]
	r.rest = r.rest[n:]
	return s
}

// Text is the inverse of [AppendString]. The result shares the input's memory.
func (r *Reader) Text() string { return r.Fixed(r.Count(1)) }

// Count reads the length of a list whose items take at least itemBytes each,
// and refuses one that the remaining input could not hold.
func (r *Reader) Count(itemBytes int) int {
	n := r.Uvarint()
	if n > uint64(len(r.rest)) || n*uint64(itemBytes) > uint64(len(r.rest)) {
		r.Fail()
		return 0
	}
	return int(n)
}
