package snapshot

import (
	"cmp"
	"slices"

	"tideline/internal/clock"
	"tideline/internal/merge"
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
	seqColumn
	timeColumn
	extraColumn // tags, and whatever else is rare
	lengthColumn
	valueColumn  // short JSON values
	detailColumn // the values of other kinds, mostly tallies
	farColumn
	columns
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

func valueColumnOf(kind merge.Kind, size, farBytes int) int {
	switch {
	case kind != merge.Value:
		return detailColumn
	case size > farBytes:
		return farColumn
	}
	return valueColumn
}

// dictionary is what both ends of a delta know about writers. It starts from
// the manifest's cut, so no delta has to spell them out.
type dictionary struct {
	writers []writerState // in order, starting with the zero writer
	unknown writerState   // shared by any writers that the cut lacks

	dot  clock.Dot // of the last entry that had its own
	time int64
}

// writerState is the last change seen of one writer.
type writerState struct {
	id   clock.WriterID
	seq  clock.Seq
	time int64 // zero until it is seen
}

func newDictionary(cut clock.Vector) dictionary {
	d := dictionary{writers: make([]writerState, 1, len(cut)+1)}
	for _, dot := range cut.Dots() {
		if dot.Writer != 0 {
			d.writers = append(d.writers, writerState{id: dot.Writer, seq: dot.Seq})
		}
	}
	return d
}

func (d *dictionary) find(w clock.WriterID) (state *writerState, code uint64) {
	if i, ok := slices.BinarySearchFunc(d.writers, w, func(s writerState, w clock.WriterID) int { return cmp.Compare(s.id, w) }); ok {
		return &d.writers[i], knownWriter + uint64(i)
	}
	return &d.unknown, unknownWriter
}

// guessTime is what an entry's time is sent relative to.
func (d *dictionary) guessTime(w *writerState) int64 {
	if w == &d.writers[0] {
		return w.time // what a fold writes has no time of its own
	}
	return cmp.Or(w.time, d.time)
}

func (d *dictionary) saw(w *writerState, e *merge.Entry) {
	w.seq, w.time, d.dot, d.time = e.Seq, e.Time, e.Dot(), e.Time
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
