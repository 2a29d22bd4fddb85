package live

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A head begins with one symbol. Its lowest two bits say which span the row is in, and the rest say which document.
const (
	inSameSpan  = iota
	inNextSpan  // of the same author, and of one change
	inOtherSpan // of the same author
	inOthersSpan
	spanMask = 3
)

const (
	inSameDoc = iota << 2
	inOwnDoc  // one that its author was the first to name
	inOthersDoc
	inNewDoc
	inNoDoc // the span has no rows
)

// head codes a row's span, document and field.
func (x *coder) head(r *row) {
	var where byte
	if !x.Decoding() {
		where = x.placeSpan(r)
		where |= x.placeDoc(r)
	}
	odds := &x.odds.start
	if x.last.field != nil {
		odds = &x.last.field.odds.next
	}
	where = x.Symbol(odds, where)
	if x.span(r, where&spanMask); x.failed {
		return
	}
	before := &x.odds.firstField
	switch where &^= spanMask; where {
	case inSameDoc:
		if r.doc, x.failed = x.last.doc, x.last.field == nil; !x.failed && !r.opensSpan {
			before = &x.last.field.odds.nextField
		}
	case inOwnDoc, inOthersDoc:
		x.knownDoc(r, where == inOwnDoc)
	case inNewDoc:
		x.newDoc(r)
	default:
		r.doc, r.field, x.failed = doc{}, nil, !r.opensSpan
	}
	if r.isEmpty = where >= inNoDoc; !r.isEmpty && !x.failed {
		r.field = x.field(before, &r.entry)
	}
	if !r.isEmpty && !x.failed {
		r.noteTag = noteTag(r.doc, r.field)
	}
	x.last = r.head
}

// placeSpan also finds the row's author, which is nil if it is new.
func (x *coder) placeSpan(r *row) byte {
	r.author = x.last.author
	switch {
	case !r.opensSpan:
		return inSameSpan
	case r.author == nil || r.author.id != r.entry.Writer:
		r.author = x.authorsByID[r.entry.Writer]
		return inOthersSpan
	case r.from == x.last.to && r.to == r.from+1:
		return inNextSpan
	}
	return inOtherSpan
}

func (x *coder) span(r *row, where byte) {
	if where == inOthersSpan {
		r.author = x.author(r.author, r.entry.Writer)
	} else {
		r.author = x.last.author
	}
	a := r.author
	if r.opensSpan = where != inSameSpan; a == nil || !r.opensSpan && x.last.field == nil {
		x.failed = true
		return
	}
	switch where {
	case inSameSpan:
		r.from, r.to = x.last.from, x.last.to
	case inNextSpan:
		r.from, r.to = a.seq, a.seq+1
	default:
		changes := uint64(r.to - r.from)
		r.from = a.seq + clock.Seq(x.Signed(&x.odds.gap, int64(r.from-a.seq)))
		r.to = r.from + clock.Seq(x.Number(&x.odds.changes, changes))
	}
	a.seq, x.failed = r.to, x.failed || r.to <= r.from
}

// author codes one by its number, or else by its writer. It returns nil if it fails.
func (x *coder) author(known *author, id clock.WriterID) *author {
	number := len(x.authors)
	if known != nil && !x.Decoding() {
		number = known.number
	}
	number, ok := x.oneOf(len(x.authors)+1, number)
	if !ok {
		return nil
	}
	if number < len(x.authors) {
		return x.authors[number]
	}
	writer, ok := x.writer(id)
	if !ok {
		return nil
	}
	a := &author{id: x.writers[writer].Writer, number: number, creator: writer}
	if x.authors, x.bytes = append(x.authors, a), x.bytes+authorBytes; !x.Decoding() {
		x.authorsByID[id] = a
	}
	return a
}

// writer codes one by its number, and then in full if it is new.
func (x *coder) writer(id clock.WriterID) (number int, ok bool) {
	if !x.Decoding() {
		number = x.findWriter(id)
	}
	if number, ok = x.oneOf(len(x.writers)+1, number); !ok || number < len(x.writers) {
		return number, ok
	}
	x.writers = append(x.writers, clock.Dot{Writer: clock.WriterID(x.Bits(64, uint64(id)))})
	if x.bytes += writerBytes; !x.Decoding() {
		x.indexWriter()
	}
	return number, x.ok()
}

// body codes the rest of a row, and adds it to a decoder's result.
func (x *coder) body(r *row) {
	a, e := r.author, &r.entry
	if r.opensSpan {
		if x.lastSeq = r.from; x.Decoding() {
			x.spans = append(x.spans, spanEnd{a.id, r.from, r.to, len(x.rows), true})
		}
	}
	if r.isEmpty {
		return
	}
	if x.Decoding() {
		e.Incarnation, r.key = r.doc.read()
		e.Writer, e.Seq, e.Path, e.Kind, e.Guarded = a.id, r.to, r.field.path, r.field.kind, r.field.guarded
	}
	if r.to-r.from > 1 {
		e.Seq = x.lastSeq + clock.Seq(x.Signed(&x.odds.seq, int64(e.Seq-x.lastSeq)))
	}
	x.entry(r)
	x.lastSeq, x.failed = e.Seq, x.failed || e.Seq <= r.from || e.Seq > r.to
	if x.Decoding() {
		x.rows = crdt.AppendRow(x.rows, r.key, e)
		span := &x.spans[len(x.spans)-1]
		span.end, span.ordinary = len(x.rows), span.ordinary && crdt.IsOrdinary(r.key, e.Kind)
		x.failed = x.failed || !e.WellFormed()
	}
}
