package snapshot

import (
	"encoding/binary"
	"math/bits"

	"tideline/internal/wire"
)

// Sequence numbers and times are mostly noise, which no compressor shrinks and
// which varints pad to whole bytes. So only such a number's width goes into a
// column of its own, and the bits beneath its leading one are packed as they are.
type bitWriter struct {
	pending uint64
	count   int
}

func (w *bitWriter) put(cols *[columns][]byte, col int, v int64) {
	w.putUnsigned(cols, col, uint64(v<<1^v>>63))
}

func (w *bitWriter) putUnsigned(cols *[columns][]byte, col int, v uint64) {
	width := bits.Len64(v)
	cols[col] = append(cols[col], byte(width))
	for left := width - 1; left > 0; left, v = left-32, v>>32 {
		w.putBits(cols, v, min(left, 32))
	}
}

// putBits packs the lowest n bits of v, at most 32.
func (w *bitWriter) putBits(cols *[columns][]byte, v uint64, n int) {
	w.pending |= v & (1<<n - 1) << w.count
	if w.count += n; w.count >= 32 {
		cols[bitColumn] = binary.LittleEndian.AppendUint32(cols[bitColumn], uint32(w.pending))
		w.count, w.pending = w.count-32, w.pending>>32
	}
}

func (w *bitWriter) flush(cols *[columns][]byte) {
	for ; w.count > 0; w.count, w.pending = w.count-8, w.pending>>8 {
		cols[bitColumn] = append(cols[bitColumn], byte(w.pending))
	}
}

type bitReader struct {
	pending uint64
	count   int
}

func (r *bitReader) get(cols *[columns]wire.Reader, col int) int64 {
	zigzag := r.getUnsigned(cols, col)
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (r *bitReader) getUnsigned(cols *[columns]wire.Reader, col int) uint64 {
	width := min(int(cols[col].Byte()), 64)
	if width == 0 {
		return 0
	}
	v := uint64(1) << (width - 1)
	for done := 0; done < width-1; done += 32 {
		v |= r.getBits(cols, min(width-1-done, 32)) << done
	}
	return v
}

func (r *bitReader) getBits(cols *[columns]wire.Reader, n int) uint64 {
	for ; r.count < n; r.count += 8 {
		r.pending |= uint64(cols[bitColumn].Byte()) << r.count
	}
	v := r.pending & (1<<n - 1)
	r.pending, r.count = r.pending>>n, r.count-n
	return v
}
