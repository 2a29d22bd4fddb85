package live

import (
	"math/bits"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/ans"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// chunkRows is how many rows have their heads coded before their bodies.
const chunkRows = 64

// coder codes one batch, in either direction.
type coder struct {
	ans.Coder
	*memory
	failed bool
	chunk  [chunkRows]row
	last   head // of the row before; zero at the start
	// lastSeq is the change of the last row whose body was coded, or else where its span starts.
	lastSeq clock.Seq
	warmth  byte // keeps the compiler from dropping loads

	// Text is what an encoder could not guess, for zstd.
	textOut []byte
	textIn  wire.Reader

	// A decoder's result, and the bytes of the keys that it has spelt.
	rows     []byte
	spans    []spanEnd
	keyBytes int

	name, spelt []byte
	parsed      crdt.Contexts
	named       []namedDot
	context     []clock.Dot
}

// row is one of a span's. A span with none takes the place of one all the same.
type row struct {
	head
	opensSpan, isEmpty bool
	key                string
	entry              crdt.Entry

	noteTag uint32
	hash    uint64 // an encoder's, of the document
}

// head is the part of a row that is coded first.
type head struct {
	author   *author
	from, to clock.Seq // of the span
	doc      doc
	field    *field
}

// spanEnd is a span whose rows are still in the buffer.
type spanEnd struct {
	writer   clock.WriterID
	from, to clock.Seq
	end      int
	ordinary bool
}

var coders = sync.Pool{New: func() any { return new(coder) }}

func newCoder(m *memory) *coder {
	x := coders.Get().(*coder)
	x.memory = m
	return x
}

func (x *coder) release() {
	clear(x.chunk[:])
	x.memory, x.failed, x.last, x.textIn, x.keyBytes = nil, false, head{}, wire.Reader{}, 0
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

func (x *coder) encode(forgotten []*author, spans []crdt.Span) {
	x.Encode()
	x.forget(forgotten)
	source := rowSource{spans: spans}
	for more := true; more && !x.failed; {
		rows := x.parse(&source)
		x.guessDocs(rows)
		more = x.codeChunk(len(rows))
	}
}

func (x *coder) append(b []byte) []byte { return codec.AppendTextColumn(x.Append(b), x.textOut) }

func (x *coder) decode(r *wire.Reader) {
	x.Decode(r)
	x.textIn = *wire.NewReader(codec.ReadColumn(r, codec.MaxBatchBytes))
	x.failed = x.failed || r.Done() != nil
	for x.forget(nil); x.ok() && x.codeChunk(0); {
	}
	x.failed = !x.ok() || !x.UsedUp() || x.textIn.Done() != nil
}

func (x *coder) decoded() []crdt.Span {
	spans := make([]crdt.Span, len(x.spans))
	rows, start := string(x.rows), 0
	for i, s := range x.spans {
		spans[i], start = crdt.Span{Writer: s.writer, From: s.from, To: s.to, Rows: rows[start:s.end], Ordinary: s.ordinary}, s.end
	}
	return spans
}

// forget codes the authors whose documents and notes are dropped.
func (x *coder) forget(forgotten []*author) {
	count := x.Number(&x.odds.forgotten, uint64(len(forgotten)))
	x.failed = x.failed || count > uint64(len(x.authors))
	for i := uint64(0); i < count && !x.failed; i++ {
		number := 0
		if !x.Decoding() {
			number = forgotten[i].number
		}
		if number, ok := x.oneOf(len(x.authors), number); ok {
			a := x.authors[number]
			x.bytes, x.docs = x.bytes-a.bytes(), x.docs-a.shelf.len()
			a.shelf, a.notes, a.noted, a.isForgotten = nil, nil, 0, false
		}
	}
}

// rowSource is what an encoder has yet to parse.
type rowSource struct {
	spans []crdt.Span
	span  *crdt.Span
	rest  wire.Reader // of span
}

// parse fills the chunk with the next rows.
func (x *coder) parse(s *rowSource) []row {
	x.parsed.Reuse()
	for i := range x.chunk {
		r := &x.chunk[i]
		if r.opensSpan = s.rest.Len() == 0; r.opensSpan {
			if len(s.spans) == 0 {
				return x.chunk[:i]
			}
			s.span, s.spans, s.rest = &s.spans[0], s.spans[1:], *wire.NewReader(s.spans[0].Rows)
		}
		r.from, r.to, r.entry.Writer = s.span.From, s.span.To, s.span.Writer
		if r.isEmpty = s.rest.Len() == 0; r.isEmpty {
			continue
		}
		r.key = s.rest.Text()
		x.parsed.ReadEntry(&s.rest, &r.entry)
		if s.rest.Err() != nil || r.entry.Writer != s.span.Writer {
			x.failed = true
			return nil
		}
	}
	return x.chunk[:]
}

// codeChunk codes so many rows, and reports whether another chunk follows. One follows each that is full.
func (x *coder) codeChunk(count int) (more bool) {
	rows := x.chunk[:min(x.Number(&x.odds.chunk, uint64(count)), chunkRows)]
	for i := 0; i < len(rows) && x.ok(); i++ {
		x.head(&rows[i])
	}
	if x.failed {
		return false
	}
	x.warm(rows)
	for i := 0; i < len(rows) && x.ok(); i++ {
		x.body(&rows[i])
	}
	return len(rows) == chunkRows
}

// warm loads what is remembered of the rows' documents. Each loop's loads depend only on the loop before.
func (x *coder) warm(rows []row) {
	var sum byte
	for i := range rows {
		if r := &rows[i]; !r.isEmpty && len(r.author.notes) > 0 {
			sum += r.author.noteSet(r.noteTag)[0].named
		}
	}
	if x.warmth += sum; x.Decoding() {
		var docs [chunkRows]doc
		for i := range rows {
			docs[i] = rows[i].doc
		}
		x.warmDocs(docs[:len(rows)])
	}
}
