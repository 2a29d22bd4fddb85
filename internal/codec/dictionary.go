package codec

import (
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

const (
	// A dictionary that would outgrow either bound starts again from nothing.
	// That is cheaper than tracking use, and what is hot comes back first and so
	// gets the short numbers.
	maxItems     = 1024
	maxItemBytes = 48 << 10
	// Longer items are sent in full every time.
	maxItemLength = 2 << 10

	// maxWordLength is the longest value that may be worth remembering.
	maxWordLength = 24

	// maxMemoryBytes bounds what one end of a link remembers between batches.
	maxMemoryBytes      = 32 << 20
	writerOverheadBytes = 160
)

// dictionary numbers strings in the order in which they were added. A node
// holds a million items, so they lie end to end where the collector sees none.
type dictionary struct {
	text strings.Builder
	ends []uint16
	// index is an open-addressed hash table of numbers plus one. Only encoders
	// search, so only they build it. Invariant: it is at most half full.
	// Above numberMask each holds a few bits of its item's hash: a link's turn comes
	// so seldom that looking at the wrong item would mean two trips to memory.
	index []uint16
}

const numberMask = 2*maxItems - 1

func hashBits(hash uint64) uint16 { return uint16(hash>>48) &^ numberMask }

func (d *dictionary) len() int { return len(d.ends) }

func (d *dictionary) item(n int) string {
	start := 0
	if n > 0 {
		start = int(d.ends[n-1])
	}
	return d.text.String()[start:d.ends[n]]
}

// add remembers an item, unless it is too long.
func (d *dictionary) add(item []byte) (added bool) {
	if len(item) > maxItemLength {
		return false
	}
	if len(d.ends) == maxItems || d.text.Len()+len(item) > maxItemBytes {
		*d = dictionary{}
	}
	d.text.Grow(len(item)) // it doubles, where Write would add a quarter and copy far more often
	d.text.Write(item)
	d.ends = append(d.ends, uint16(d.text.Len()))
	return true
}

// intern returns the item's number if it was known, and otherwise adds it.
func (d *dictionary) intern(item []byte) (n int, known bool) {
	if mask := len(d.index) - 1; mask > 0 {
		hash := xxh3.Hash(item)
		for i := int(hash) & mask; d.index[i] != 0; i = (i + 1) & mask {
			if n := int(d.index[i]&numberMask) - 1; d.index[i]&^numberMask == hashBits(hash) && d.item(n) == string(item) {
				return n, true
			}
		}
	}
	if !d.add(item) {
		return 0, false
	}
	first := d.len() - 1
	if 2*d.len() > len(d.index) {
		d.index, first = make([]uint16, max(8, 4*len(d.index))), 0
	}
	for n, mask := first, len(d.index)-1; n < d.len(); n++ {
		hash := xxh3.HashString(d.item(n))
		i := int(hash) & mask
		for d.index[i] != 0 {
			i = (i + 1) & mask
		}
		d.index[i] = hashBits(hash) | uint16(n+1)
	}
	return 0, false
}

// memory is what the two ends of a link both know.
// Invariant: after each batch it is the same at both.
type memory struct {
	writers []*writer
	fields  dictionary // a byte for the kind, then the path
	words   dictionary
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
	docs dictionary
	// New documents are spelled relative to the last new one.
	key            []byte
	incarnationSeq clock.Seq
}

func (w *writer) bytes() int { return w.docs.text.Len() + len(w.key) }

func (m *memory) addWriter(id clock.WriterID) *writer {
	w := &writer{id: id, number: len(m.writers)}
	m.writers = append(m.writers, w)
	m.bytes += writerOverheadBytes
	return w
}

func (m *memory) forget(w *writer) {
	m.bytes -= w.bytes()
	w.docs, w.key = dictionary{}, nil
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
