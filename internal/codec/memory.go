package codec

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
)

const (
	// maxWordLength is the longest value that may be worth remembering.
	maxWordLength = 24

	// maxMemoryBytes bounds what one end of a link remembers between batches.
	maxMemoryBytes      = 32 << 20
	writerOverheadBytes = 160
)

// memory is what the two ends of a link both know.
// Invariant: after each batch it is the same at both.
type memory struct {
	writers []*writer
	fields  dictionary.Dictionary // a byte for the kind, then the path
	words   dictionary.Dictionary
	// integers holds the last integer of each field, found by the field's number
	// plus one, modulo the length. It is only a guess, so sharing does no harm.
	integers [64]int64
	time     int64
	// bytes counts the writers and their documents, which alone can grow large.
	bytes int
}

// writer is what a link knows of one writer.
type writer struct {
	id     clock.WriterID
	number int
	seq    clock.Seq // where its last span ended
	time   int64     // of its last row; zero before the first
	tag    uint64
	// names is the writer that its last causal context named, and namedAt is how it was last named itself.
	names   *writer
	namedAt clock.Seq
	// Documents are numbered for each writer apart, since a writer keeps to few
	// of them. An item is the incarnation's dot, then the key.
	docs dictionary.Dictionary
	// New documents are spelled relative to the last new one.
	key            []byte
	incarnationSeq clock.Seq
}

func (w *writer) bytes() int { return w.docs.Bytes() + len(w.key) }

func (m *memory) addWriter(id clock.WriterID) *writer {
	w := &writer{id: id, number: len(m.writers)}
	m.writers = append(m.writers, w)
	m.bytes += writerOverheadBytes
	return w
}

func (m *memory) forget(w *writer) {
	m.bytes -= w.bytes()
	w.docs, w.key = dictionary.Dictionary{}, nil
}

// lastTime is the best guess at the time of w's next row.
func (m *memory) lastTime(w *writer) int64 {
	if w.time == 0 {
		return m.time
	}
	return w.time
}

// lastInteger takes the number that was sent for the field: zero if it was new.
func (m *memory) lastInteger(field uint64) *int64 {
	return &m.integers[field%uint64(len(m.integers))]
}
