package column

import (
	"encoding/binary"
	"math/bits"
)

// BitWriter packs what no compressor would shrink.
//
// Sequence numbers and times are mostly noise, which varints pad to whole bytes.
// So only such a number's width in bits goes into a column of its own, and the
// bits beneath its leading one are packed as they are. For example 13, or 1101,
// is the width 4 and the bits 101.
type BitWriter struct {
	out     []byte
	pending uint64
	count   uint // of the pending bits; under 32
}

// Reset starts again, in the same memory.
func (w *BitWriter) Reset() { *w = BitWriter{out: w.out[:0]} }

// Signed packs a number that may be negative, and returns its width.
func (w *BitWriter) Signed(v int64) byte { return w.Unsigned(uint64(v<<1 ^ v>>63)) }

// Lopsided is Signed for numbers that mostly have one sign. It returns twice the width, plus 1 if the number is negative.
func (w *BitWriter) Lopsided(v int64) byte {
	return w.Unsigned(uint64(v^v>>63))<<1 | byte(uint64(v)>>63)
}

// Unsigned packs a number, and returns its width.
func (w *BitWriter) Unsigned(v uint64) byte {
	width := bits.Len64(v)
	for left := width - 1; left > 0; left -= 32 {
		w.Bits(v, min(left, 32))
		v >>= 32
	}
	return byte(width)
}

// Bits packs the lowest n bits of v, at most 32.
func (w *BitWriter) Bits(v uint64, n int) {
	w.pending |= v & (1<<uint(n) - 1) << w.count
	w.count += uint(n)
	if w.count >= 32 {
		w.out = binary.LittleEndian.AppendUint32(w.out, uint32(w.pending))
		w.count -= 32
		w.pending >>= 32
	}
}

// Finish returns all the bits, padded to a whole byte.
func (w *BitWriter) Finish() []byte {
	return binary.LittleEndian.AppendUint32(w.out, uint32(w.pending))[:len(w.out)+int(w.count+7)/8]
}

// BitReader is the inverse of [BitWriter]. It reads zeros past the end of its
// input, and leaves it to Done to object.
type BitReader struct {
	in []byte
	at uint // in bits
}

// Signed unpacks a number of that width, which may be negative.
func (r *BitReader) Signed(width byte) int64 {
	zigzag := r.Unsigned(width)
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// Lopsided is the inverse of [BitWriter.Lopsided].
func (r *BitReader) Lopsided(code byte) int64 { return int64(r.Unsigned(code>>1)) ^ -int64(code&1) }

// Unsigned unpacks a number of that width.
func (r *BitReader) Unsigned(width byte) uint64 {
	switch n := int(width) - 1; {
	case n < 0:
		return 0
	case n <= 32:
		return 1<<uint(n) | r.Bits(n)
	default:
		n = min(n, 63)
		return 1<<uint(n) | r.Bits(32) | r.Bits(n-32)<<32
	}
}

// Bits unpacks n bits, at most 32.
func (r *BitReader) Bits(n int) uint64 {
	var word uint64
	if i := r.at / 8; i+8 <= uint(len(r.in)) {
		word = binary.LittleEndian.Uint64(r.in[i:])
	} else if i < uint(len(r.in)) {
		var tail [8]byte
		copy(tail[:], r.in[i:])
		word = binary.LittleEndian.Uint64(tail[:])
	}
	word >>= r.at % 8
	r.at += uint(n)
	return word & (1<<uint(n) - 1)
}

// Done reports whether just the input has been read.
func (r *BitReader) Done() bool { return (r.at+7)/8 == uint(len(r.in)) }
