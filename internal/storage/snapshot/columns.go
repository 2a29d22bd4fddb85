package snapshot

import "github.com/tidewater-freight/tideline/internal/base/wire"

// A delta keeps like with like, and compresses each column by itself.
const (
	bitColumn   = iota // what no compressor would shrink
	nameColumn         // keys and paths
	birthColumn        // the values that documents were created with
	extraColumn        // whatever is rare
	stampColumn
	skipColumn
	docColumn
	maskColumn // for a document's first eight fields
	laterMaskColumn
	tagColumn

	near       = iota // the columns for changes by a writer that was expected
	distant    = near + changeColumns
	folded     = distant + changeColumns // for what a fold wrote: mostly pools
	firstGroup = folded + changeColumns
	groups     = 7
	lastGroup  = firstGroup + (groups-1)*groupColumns
	columns    = lastGroup + groupColumns // at most 64
)

// Columns that are counted from near, distant or folded.
const (
	seqColumn = iota
	timeColumn
	incrementsColumn // of a tally
	surplusColumn    // of its sum over that: most counters count by ones
	changeColumns
)

// Columns that are counted from a group's first.
const (
	textColumn = iota // values that have no shape yet
	countColumn
	headColumn
	writerColumn
	shapeColumn
	numberColumn
	groupColumns
)

// columnMethod suits a column's content. Most hold small independent symbols, in
// which looking for repeats takes time and finds only chance ones.
func columnMethod(col int) method {
	switch {
	case col == bitColumn:
		return plain
	case col == birthColumn: // often the largest by far
		return denser
	case col <= extraColumn || col >= firstGroup && (col-firstGroup)%groupColumns == textColumn:
		return dense
	}
	return entropy
}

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
	sameChange = iota // dot and time are those of the last entry that had its own
	zeroWriter        // a fold
	favouriteWriter
	lifeWriter    // the writer that created the document
	unknownWriter // spelt out in extraColumn
	otherWriter   // plus the high part of a gap between positions in the dictionary
)

// appendColumns starts with a bit for each column, set unless it is empty.
func appendColumns(out []byte, cols *[columns][]byte, p *primer, pace *pacer) ([]byte, error) {
	var present uint64
	for i, col := range cols {
		present |= flagIf(len(col) > 0, 1<<i)
	}
	out = wire.AppendUint64(out, present)
	var stored []byte
	for i, col := range cols {
		if len(col) == 0 {
			continue
		}
		if i == birthColumn && len(p.Phrases) > 0 && len(col) <= maxPhrasedBytes {
			stored = compressBirths(stored[:0], col, p.book())
		} else {
			stored = compress(stored[:0], col, columnMethod(i))
		}
		out = wire.AppendString(wire.AppendUvarint(out, uint64(len(col))), stored)
		if err := pace.spend(len(col)); err != nil {
			return nil, err
		}
	}
	return out, nil
}

// maxPhrasedBytes keeps one column from holding the processor for long.
const maxPhrasedBytes = 1 << 20

// compressBirths tries a general compressor too, unless the phrases do better
// than it commonly does: they may have been learnt from other kinds of document.
func compressBirths(dst, col []byte, book *phrasebook) []byte {
	dst, ok := book.compress(dst, stringOf(col))
	if ok && len(dst) <= len(col)/4 {
		return dst
	}
	if general := compress(nil, col, columnMethod(birthColumn)); !ok || len(general) < len(dst) {
		return general
	}
	return dst
}

// columnReader holds a delta's columns, in memory that serves one after another.
type columnReader struct {
	cols  [columns]wire.Reader
	rooms [columns][]byte
}

// read decompresses at most limit bytes.
func (c *columnReader) read(in *wire.Reader, limit int, phrases *phraseTable) bool {
	present := in.Uint64()
	for i := range c.cols {
		var text string
		if present&(1<<i) != 0 {
			size, stored := readSize(in), in.Text()
			if limit -= size; limit < 0 {
				return false
			}
			var err error
			if stored != "" && method(stored[0]) == phrased {
				text, err = phrases.expand(&c.rooms[i], stored[1:], size)
			} else {
				text, err = decompress(&c.rooms[i], bytesOf(stored), size)
			}
			if err != nil {
				return false
			}
		}
		c.cols[i] = *wire.NewReader(text)
	}
	return in.Done() == nil
}
