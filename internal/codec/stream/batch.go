package stream

import (
	"math/bits"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// coder codes one batch, in either direction.
type coder struct {
	*arith.Coder
	*memory
	failed bool
	textIn wire.Reader // a decoder's; see buffers.textOut

	// opens has the numbers of the documents that some spans begin in, or -1. Opening is that of the span in hand.
	opens   [maxOpenings]int
	opening int
	warmth  byte // keeps the compiler from dropping loads

	// These are of the row in hand, or else of the one before.
	author   *author
	key      string
	entry    crdt.Entry
	notes    *notes // nil before a group's first row
	unlisted notes  // for a document whose key is too long to be remembered
	field    *fieldOdds

	buffers
}

// buffers are worth keeping from one batch to the next.
type buffers struct {
	textOut []byte // what an encoder could not guess, for zstd
	// A decoder's result.
	rows  []byte
	spans []spanEnd

	item, spelt   []byte
	parsed        crdt.Contexts
	before, after []namedDot
	context       []clock.Dot
}

// spanEnd is a span whose rows are still in the buffer.
type spanEnd struct {
	writer   clock.WriterID
	from, to clock.Seq
	end      int
}

var coders = sync.Pool{New: func() any { return new(coder) }}

func newCoder(c *arith.Coder, m *memory) *coder {
	x := coders.Get().(*coder)
	x.Coder, x.memory = c, m
	return x
}

func (x *coder) release() {
	*x = coder{buffers: x.buffers}
	x.textOut, x.rows, x.spans = x.textOut[:0], x.rows[:0], x.spans[:0]
	coders.Put(x)
}

// ok is checked at every step that allocates: a few bits can name the same long key, or a new writer, a million times.
func (x *coder) ok() bool {
	if x.Decoding() && (len(x.rows)+len(x.spans)*codec.Size(crdt.Span{}) > codec.MaxBatchBytes || x.bytes > 2*maxMemoryBytes) {
		x.failed = true
	}
	return !x.failed
}

// oneOf codes a place in a list, where all are about as likely. It fails if there is no such place.
func (x *coder) oneOf(length, place int) (_ int, ok bool) {
	place = int(x.Bits(uint(bits.Len(uint(max(length, 1)-1))), uint64(place)))
	x.failed = x.failed || place >= length
	return place, !x.failed
}

func (x *coder) batch(forgotten []*author, spans []crdt.Span) {
	for i := 0; i < len(x.authors) && x.Flag(&x.odds.forgets, i < len(forgotten)); i++ {
		number := 0
		if !x.Decoding() {
			number = forgotten[i].number
		}
		if number, ok := x.oneOf(len(x.authors), number); ok {
			a := x.authors[number]
			x.bytes -= a.bytes()
			a.docs, a.notes, a.contexts, a.isForgotten = dictionary.Dictionary{}, nil, nil, false
		}
	}
	for x.ok() && x.Flag(&x.odds.hasGroup, len(spans) > 0) {
		n := min(len(spans), 1)
		for n < len(spans) && spans[n].Writer == spans[0].Writer && spans[n].From == spans[n-1].To {
			n++
		}
		x.group(spans[:n])
		spans = spans[n:]
	}
}

// group codes consecutive spans of one writer.
func (x *coder) group(spans []crdt.Span) {
	var next crdt.Span
	if !x.Decoding() {
		next = spans[0]
	}
	a := x.authorOf(next.Writer)
	if a == nil {
		return
	}
	x.author, x.notes = a, nil
	a.seq += clock.Seq(x.Step(&x.odds.gap, int64(next.From-a.seq)))
	before := a.bytes()
	more := x.Count(&x.odds.spans, uint64(len(spans)-1))
	for i := uint64(0); i <= more && x.ok(); i++ {
		if i%maxOpenings == 0 {
			x.openings(spans[min(i, uint64(len(spans))):], int(min(more-i, maxOpenings-1))+1)
		}
		if x.opening = x.opens[i%maxOpenings]; !x.Decoding() {
			next = spans[i]
		}
		x.span(next)
	}
	x.bytes += a.bytes() - before
}

// authorOf returns nil if it fails.
func (x *coder) authorOf(id clock.WriterID) *author {
	a, number := x.authorsByID[id], 0
	if x.Flag(&x.odds.isNewAuthor, a == nil) {
		if number, ok := x.writer(id); ok {
			a = &author{id: x.writers[number].Writer, number: len(x.authors), usual: number, creator: number}
			x.authors, x.bytes = append(x.authors, a), x.bytes+authorBytes
		}
		if !x.Decoding() {
			x.authorsByID[id] = a
		}
		return a
	}
	if a != nil {
		number = a.number
	}
	if number, ok := x.oneOf(len(x.authors), number); ok {
		return x.authors[number]
	}
	return nil
}

// writer codes a writer by its number, or in full if it is new.
func (x *coder) writer(id clock.WriterID) (number int, ok bool) {
	number, known := x.writersByID[id]
	if !x.Flag(&x.odds.isNewWriter, !known) {
		return x.oneOf(len(x.writers), number)
	}
	if !x.Decoding() {
		x.writersByID[id] = len(x.writers)
	}
	x.writers, x.bytes = append(x.writers, clock.Dot{Writer: clock.WriterID(x.Bits(64, uint64(id)))}), x.bytes+writerBytes
	return len(x.writers) - 1, x.ok()
}

func (x *coder) span(s crdt.Span) {
	a := x.author
	from, to := a.seq, a.seq+1
	if !x.Flag(&x.odds.isOneChange, s.To == to) {
		to = from + clock.Seq(x.Count(&x.odds.changes, uint64(s.To-from)))
	}
	rows := wire.NewReader(s.Rows)
	x.entry.Seq, x.field = from, &x.odds.first
	for goesOn := &x.odds.hasRows; x.ok() && x.Flag(goesOn, rows.Len() > 0); {
		x.row(rows, from, to)
		if goesOn = &x.field.goesOn; to-from > 1 {
			goesOn = &x.odds.goesOn[index(x.entry.Seq == to)]
		}
	}
	a.seq, x.failed = to, x.failed || to <= from
	if x.Decoding() {
		x.spans = append(x.spans, spanEnd{a.id, from, to, len(x.rows)})
	}
}

// index turns a condition into a choice between two sets of odds.
func index(second bool) int {
	if second {
		return 1
	}
	return 0
}
