// Package column holds the compressors that snapshots use, on disk and in the
// differences that they send.
//
// The technique is that of column stores, such as Parquet: like is kept with
// like, each item is coded against what its neighbours predict, and each column
// is then compressed by itself, in the way that suits it.
//
//   - [Compress] and [Decompress] choose among general compressors.
//   - [Phrases] is a static dictionary for text, like FSST (Boncz, Neumann and
//     Leis, 2020), but with up to 32,768 phrases where FSST has 255.
//   - [Dots] codes which change wrote a value, and when.
//   - [ValueEncoder] codes short JSON values as a shape and a number.
//
// No compressed byte is ever hashed, so a better compressor changes no epoch's name.
// Decoders never panic on bad input, and bound what they allocate. They may return
// nonsense, which the caller finds by its hash.
package column

import (
	"math"
	"math/bits"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Writer is a column that is being filled.
type Writer struct{ Bytes []byte }

// Byte adds one byte.
func (w *Writer) Byte(b byte) { w.Bytes = append(w.Bytes, b) }

// Uvarint adds a number in 7-bit groups.
func (w *Writer) Uvarint(v uint64) {
	for ; v >= 0x80; v >>= 7 {
		w.Byte(byte(v) | 0x80)
	}
	w.Byte(byte(v))
}

// Varint adds a number that may be negative, zigzag-coded.
func (w *Writer) Varint(v int64) { w.Uvarint(uint64(v<<1 ^ v>>63)) }

// Text adds a string after its length.
func (w *Writer) Text(s string) {
	w.Uvarint(uint64(len(s)))
	w.Bytes = append(w.Bytes, s...)
}

// AppendAll compresses up to 64 columns, each by the method that how gives for its
// position. The result starts with a bit for each, which is set unless it is empty.
func AppendAll(out []byte, cols []Writer, how func(col int) Method, phrases *Phrases) []byte {
	var present uint64
	for i, col := range cols {
		if len(col.Bytes) > 0 {
			present |= 1 << i
		}
	}
	out = wire.AppendUvarint(out, present)
	var stored []byte
	for i, col := range cols {
		if len(col.Bytes) > 0 {
			stored = Compress(stored[:0], col.Bytes, how(i), phrases)
			out = wire.AppendString(wire.AppendUvarint(out, uint64(len(col.Bytes))), stored)
		}
	}
	return out
}

// Skip passes over a set of columns.
func Skip(in *wire.Reader) {
	for range bits.OnesCount64(in.Uvarint()) {
		in.Uvarint()
		in.Text()
	}
}

// Readers holds the columns that [AppendAll] wrote, in memory that serves one
// set of them after another.
type Readers struct {
	Cols  [64]wire.Reader
	rooms [64][]byte
}

// Read decompresses a set of columns. It fails in if they come to more than limit bytes.
func (r *Readers) Read(in *wire.Reader, limit int, phrases *Phrases) {
	present := in.Uvarint()
	for i := range r.Cols {
		r.Cols[i] = wire.Reader{}
		if present&(1<<i) == 0 {
			continue
		}
		size := readSize(in)
		limit -= size
		if limit < 0 {
			in.Fail()
			continue
		}
		text, err := Decompress(&r.rooms[i], BytesOf(in.Text()), size, phrases)
		if err != nil {
			in.Fail()
		}
		r.Cols[i] = *wire.NewReader(text)
	}
}

// Bits hands a whole column to a bit reader.
func (r *Readers) Bits(col int) BitReader {
	return BitReader{in: BytesOf(r.Cols[col].Fixed(r.Cols[col].Len()))}
}

// Done reports whether every column has been read to its end, and no further.
func (r *Readers) Done() bool {
	for i := range r.Cols {
		if r.Cols[i].Done() != nil {
			return false
		}
	}
	return true
}

func readSize(r *wire.Reader) int {
	n := r.Uvarint()
	if n > math.MaxInt32/2 {
		r.Fail()
		return 0
	}
	return int(n)
}
