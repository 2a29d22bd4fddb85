package snapshot

import (
	"math/bits"

	"tideline/internal/wire"
)

// A delta keeps like with like, and compresses each column by itself.
const (
	skipColumn = iota
	docColumn
	nameColumn // keys and paths
	maskColumn
	countColumn
	stampColumn
	headColumn
	writerColumn
	seqColumn  // widths of numbers whose bits are in bitColumn
	timeColumn // likewise
	bitColumn
	extraColumn  // tags, and whatever else is rare
	detailColumn // values that are not JSON, mostly tallies
	birthColumn  // the values that documents were created with
	editColumn   // the first of editColumns, for all other values

	editColumns = 8
	columns     = editColumn + editColumns
)

// Flags in docColumn.
const (
	docPlaced = 1 << iota
	docShaped
	docUnsettled
)

// Flags in headColumn, above the kind.
const (
	entryHeld = 1 << (iota + 4) // the receiver has it, but for its marks
	entryTagged
	entryMarked
	entryGuarded
)

// Codes in writerColumn.
const (
	sameChange    = iota // dot and time are those of the last entry that had its own
	lifeWriter           // the writer that created the document
	unknownWriter        // spelt out in extraColumn
	knownWriter          // plus a position in the dictionary
)

// Sequence numbers and times are mostly noise, which no compressor shrinks and
// which varints pad to whole bytes. So only such a number's width goes into a
// column of its own, and the bits beneath its leading one are packed as they are.
type bitWriter struct {
	pending uint64
	count   int
}

func (w *bitWriter) put(cols *[columns][]byte, col int, v int64) {
	zigzag := uint64(v<<1 ^ v>>63)
	width := bits.Len64(zigzag)
	cols[col] = append(cols[col], byte(width))
	for left := width - 1; left > 0; left, zigzag = left-32, zigzag>>32 {
		n := min(left, 32)
		w.pending |= zigzag & (1<<n - 1) << w.count
		for w.count += n; w.count >= 8; w.count, w.pending = w.count-8, w.pending>>8 {
			cols[bitColumn] = append(cols[bitColumn], byte(w.pending))
		}
	}
}

func (w *bitWriter) flush(cols *[columns][]byte) {
	if w.count > 0 {
		cols[bitColumn] = append(cols[bitColumn], byte(w.pending))
	}
}

type bitReader struct {
	pending uint64
	count   int
}

func (r *bitReader) get(cols *[columns]wire.Reader, col int) int64 {
	width := min(int(cols[col].Byte()), 64)
	if width == 0 {
		return 0
	}
	zigzag := uint64(1) << (width - 1)
	for done := 0; done < width-1; done += 32 {
		n := min(width-1-done, 32)
		for ; r.count < n; r.count += 8 {
			r.pending |= uint64(cols[bitColumn].Byte()) << r.count
		}
		zigzag |= r.pending & (1<<n - 1) << done
		r.pending, r.count = r.pending>>n, r.count-n
	}
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func appendColumns(out []byte, cols *[columns][]byte, pace *pacer) ([]byte, error) {
	var stored []byte
	for _, col := range cols {
		if out = wire.AppendUvarint(out, uint64(len(col))); len(col) > 0 {
			stored = compress(stored[:0], col, dense)
			out = wire.AppendString(out, stored)
		}
		if err := pace.spend(len(col)); err != nil {
			return nil, err
		}
	}
	return out, nil
}

// readColumns decompresses at most room bytes.
func readColumns(in *wire.Reader, cols *[columns]wire.Reader, room int) bool {
	for i := range cols {
		size := readSize(in)
		if size == 0 {
			continue
		}
		if room -= size; room < 0 {
			return false
		}
		text, err := decompress(bytesOf(in.Text()), size)
		if err != nil {
			return false
		}
		cols[i] = *wire.NewReader(text)
	}
	return in.Done() == nil
}
