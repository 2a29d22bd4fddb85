package live

import (
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// docIndex is how an encoder finds a document on the shelves. It is a hash table that drops the oldest of a full bucket, and
// is never told of a shelf's end. So what it gives must be checked, and what it has lost is only spelt again.
type docIndex []bucket

type bucket [8]docRef // newest first

// docRef has, from the top, some bits of a document's hash, its shelf's owner and its number. Zero is none.
type docRef uint32

const (
	ownerBits = 13 // the documents of later authors are never found
	placeBits = ownerBits + shelfBits
	// docsPerBucket is the most, on average.
	docsPerBucket = 4
)

// goldenRatio spreads a number over the high bits of its product.
const goldenRatio = 0x9e3779b97f4a7c15

func hashDoc(incarnation clock.Dot, key string) uint64 {
	return xxh3.HashString(key) ^ (uint64(incarnation.Writer)+uint64(incarnation.Seq))*goldenRatio
}

func hashBits(hash uint64) docRef { return max(docRef(hash>>32)>>placeBits, 1) }

func (t docIndex) bucket(hash uint64) *bucket { return &t[hash&uint64(len(t)-1)] }

func (t docIndex) find(hash uint64) docRef {
	if len(t) == 0 {
		return 0
	}
	for _, ref := range t.bucket(hash) {
		if ref>>placeBits == hashBits(hash) {
			return ref
		}
	}
	return 0
}

func (t docIndex) add(hash uint64, d doc) {
	b := t.bucket(hash)
	copy(b[1:], b[:])
	b[0] = hashBits(hash)<<placeBits | docRef(d.shelf.owner<<shelfBits+d.number)%(1<<placeBits)
}

// index adds a row's document, which has just been shelved.
func (m *memory) index(r *row) {
	if m.docs <= docsPerBucket*len(m.docIndex) {
		m.docIndex.add(r.hash, r.doc)
		return
	}
	m.docIndex = make(docIndex, max(4, 2*len(m.docIndex)))
	for _, a := range m.authors {
		for number := range a.shelf.len() {
			d := doc{a.shelf, number}
			m.docIndex.add(hashDoc(d.read()), d)
		}
	}
}

// docAt returns one with no shelf if there is none.
func (m *memory) docAt(ref docRef) doc {
	if ref == 0 {
		return doc{}
	}
	d := doc{m.authors[ref>>shelfBits%(1<<ownerBits)].shelf, int(ref % (1 << shelfBits))}
	if d.number >= d.shelf.len() {
		return doc{}
	}
	return d
}

// guessDocs looks up the documents of a chunk side by side, only so that all of that is in the processor's cache.
func (x *coder) guessDocs(rows []row) {
	for i := range rows {
		rows[i].hash = hashDoc(rows[i].entry.Incarnation, rows[i].key)
	}
	if len(x.docIndex) == 0 {
		return
	}
	var sum docRef
	for i := range rows {
		sum += x.docIndex.bucket(rows[i].hash)[0]
	}
	x.warmth += byte(sum)
	var docs [chunkRows]doc
	for i := range rows {
		docs[i] = x.docAt(x.docIndex.find(rows[i].hash))
	}
	x.warmDocs(docs[:len(rows)])
}

// placeDoc also finds the row's document, if it is known.
func (x *coder) placeDoc(r *row) byte {
	if r.isEmpty {
		return inNoDoc
	}
	if r.isIn(x.last.doc) {
		return inSameDoc
	}
	switch r.doc = x.docAt(x.docIndex.find(r.hash)); {
	case !r.isIn(r.doc):
		return inNewDoc
	case r.author != nil && r.doc.shelf == r.author.shelf:
		return inOwnDoc
	}
	return inOthersDoc
}

func (r *row) isIn(d doc) bool {
	if d.shelf == nil {
		return false
	}
	incarnation, key := d.read()
	return incarnation == r.entry.Incarnation && key == r.key
}

// findWriter returns a writer's number, or the next if it has none.
//
// The index is an open-addressed table of numbers plus one, at most half full. A map is several times as large,
// and with hundreds of writers nearly every search of it waited for memory.
func (m *memory) findWriter(id clock.WriterID) int {
	if len(m.writerIndex) > 0 {
		if found := *m.writerPlace(id); found > 0 {
			return int(found - 1)
		}
	}
	return len(m.writers)
}

func (m *memory) writerPlace(id clock.WriterID) *uint32 {
	for i := uint64(id) * goldenRatio >> 32; ; i++ {
		if place := &m.writerIndex[i&uint64(len(m.writerIndex)-1)]; *place == 0 || m.writers[*place-1].Writer == id {
			return place
		}
	}
}

// indexWriter adds the last.
func (m *memory) indexWriter() {
	first := len(m.writers) - 1
	if 2*len(m.writers) > len(m.writerIndex) {
		m.writerIndex, first = make([]uint32, max(8, 2*len(m.writerIndex))), 0
	}
	for number := first; number < len(m.writers); number++ {
		*m.writerPlace(m.writers[number].Writer) = uint32(number + 1)
	}
}
