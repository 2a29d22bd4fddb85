package snapshot

import (
	"encoding/binary"
	"math/bits"
)

// Sequence numbers and times are mostly noise, which no compressor shrinks and
// which varints pad to whole bytes. So only such a number's width goes into a
// column of its own, and the bits beneath its leading one are packed as they are.
type bitWriter struct {
	out     []byte
	pending uint64
	count   uint // under 32
}

// put packs a number, and returns its width.
func (w *bitWriter) put(v int64) byte { return w.putUnsigned(uint64(v<<1 ^ v>>63)) }

func (w *bitWriter) putUnsigned(v uint64) byte {
	width := bits.Len64(v)
	for left := width - 1; left > 0; left, v = left-32, v>>32 {
		w.putBits(v, min(left, 32))
	}
	return byte(width)
}

// putBits packs the lowest n bits of v, at most 32.
func (w *bitWriter) putBits(v uint64, n int) {
	w.pending |= v & (1<<uint(n) - 1) << w.count
	if w.count += uint(n); w.count >= 32 {
		w.out = binary.LittleEndian.AppendUint32(w.out, uint32(w.pending))
		w.count, w.pending = w.count-32, w.pending>>32
	}
}

// finish returns all the bits, padded to a whole byte.
func (w *bitWriter) finish() []byte {
	return binary.LittleEndian.AppendUint32(w.out, uint32(w.pending))[:len(w.out)+int(w.count+7)/8]
}

// bitReader reads zeros past the end of its input, and leaves it to done to object.
type bitReader struct {
	in []byte
	at uint // in bits
}

func (r *bitReader) get(width byte) int64 {
	zigzag := r.getUnsigned(width)
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (r *bitReader) getUnsigned(width byte) uint64 {
	switch n := int(width) - 1; {
	case n < 0:
		return 0
	case n <= 32:
		return 1<<uint(n) | r.getBits(n)
	default:
		n = min(n, 63)
		return 1<<uint(n) | r.getBits(32) | r.getBits(n-32)<<32
	}
}

func (r *bitReader) getBits(n int) uint64 {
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

// done reports whether just the input has been read.
func (r *bitReader) done() bool { return (r.at+7)/8 == uint(len(r.in)) }
