package codec

import (
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// maxColumnBytes bounds a batch's columns, all together, once decompressed.
const maxColumnBytes = 2 * MaxBatchBytes

// Decoder is the receiving end of a link. Its zero value is ready for use.
type Decoder struct{ memory }

// Decode reads one batch. The spans' rows share one allocation, and nothing
// with the input. An error wraps [wire.ErrMalformed], and ends the decoder's use.
func (d *Decoder) Decode(batch string) ([]crdt.Span, error) {
	r := wire.NewReader(batch)
	head := r.Byte()
	if head&flagRestart != 0 {
		*d = Decoder{}
	}
	if head&^flagRestart != version || d.bytes > maxMemoryBytes {
		r.Fail()
	}
	x := batchReaders.Get().(*batchReader)
	defer x.release()
	x.Decoder = d
	room := maxColumnBytes
	for i := range x.cols {
		column := ReadColumn(r, room)
		x.cols[i], room = *wire.NewReader(column), room-len(column)
	}
	if r.Done() != nil || !x.batch() {
		return nil, fmt.Errorf("decode a batch of changes: %w", wire.ErrMalformed)
	}
	spans := make([]crdt.Span, len(x.spans))
	rows, start := string(x.rows), 0
	for i, s := range x.spans {
		spans[i], start = crdt.Span{Writer: s.writer, From: s.from, To: s.to, Rows: rows[start:s.end]}, s.end
	}
	return spans, nil
}

// batchReader rebuilds one batch's rows from its columns.
type batchReader struct {
	*Decoder
	cols    [columns]wire.Reader
	rows    []byte
	spans   []spanEnd
	context []clock.Dot
	item    []byte
	numbers strings.Builder // backs the values that are spelled here
	// The previous row's document, if this group has had a row.
	key         string
	incarnation clock.Dot
	hasDoc      bool
}

// spanEnd is a span whose rows are still in the buffer.
type spanEnd struct {
	writer   clock.WriterID
	from, to clock.Seq
	end      int
}

var batchReaders = sync.Pool{New: func() any { return new(batchReader) }}

func (x *batchReader) release() {
	*x = batchReader{rows: x.rows[:0], spans: x.spans[:0], context: x.context, item: x.item}
	batchReaders.Put(x)
}

// withinBounds is checked at every step that allocates: a few compressed bytes
// can name the same long key, or a new writer, a million times.
func (x *batchReader) withinBounds() bool {
	return len(x.rows)+len(x.spans)*spanOverheadBytes <= MaxBatchBytes && x.bytes <= 2*maxMemoryBytes
}

func (x *batchReader) text(col int) string {
	return x.cols[col].Fixed(int(min(x.cols[colLengths].Uvarint(), maxColumnBytes+1)))
}

// name is the inverse of [batchWriter.name].
func (x *batchReader) name(col int, d *dictionary.Dictionary) (item string, sent uint64) {
	sent = x.cols[col].Uvarint()
	switch {
	case sent == 0:
		item = x.text(colText)
		x.item = append(x.item[:0], item...)
		d.Add(x.item)
	case sent <= uint64(d.Len()):
		item = d.Item(int(sent - 1))
	default:
		x.cols[col].Fail()
	}
	return item, sent
}

// writer returns nil if the column names none.
func (x *batchReader) writer(col int) *writer {
	r := &x.cols[col]
	switch n := r.Uvarint(); {
	case n == 0 && r.Len() >= 8 && x.withinBounds():
		return x.addWriter(clock.WriterID(r.Uint64()))
	case n > 0 && n <= uint64(len(x.writers)):
		return x.writers[n-1]
	}
	return nil
}

func (x *batchReader) batch() (ok bool) {
	groups := &x.cols[colGroups]
	for range groups.Count(1) {
		w := x.writer(colGroups)
		if w == nil {
			return false
		}
		x.forget(w)
	}
	for groups.Len() > 0 {
		if !x.group() {
			return false
		}
	}
	for i := range x.cols {
		if x.cols[i].Done() != nil {
			return false
		}
	}
	return true
}

func (x *batchReader) group() (ok bool) {
	w := x.writer(colGroups)
	if w == nil {
		return false
	}
	groups, spans := &x.cols[colGroups], &x.cols[colSpans]
	w.seq += clock.Seq(groups.Varint())
	x.hasDoc = false
	before := w.bytes()
	for range groups.Uvarint() {
		shape := spans.Uvarint()
		from, to := w.seq, w.seq+1
		if shape&1 != 0 {
			to = from + clock.Seq(spans.Uvarint())
		}
		for range shape >> 1 {
			if x.cols[colHeads].Len() == 0 || !x.row(w, from, to) || !x.withinBounds() {
				return false
			}
		}
		x.spans, w.seq = append(x.spans, spanEnd{w.id, from, to, len(x.rows)}), to
		if spans.Err() != nil || to <= from || !x.withinBounds() {
			return false
		}
	}
	x.bytes += w.bytes() - before
	return true
}

func (x *batchReader) row(w *writer, from, to clock.Seq) (ok bool) {
	head, dots := x.cols[colHeads].Byte(), &x.cols[colDots]
	if !x.doc(w, head) {
		return false
	}
	field, number := x.name(colFields, &x.fields)
	if field == "" {
		return false
	}
	e := crdt.Entry{
		Incarnation: x.incarnation, Path: crdt.Path(field[1:]), Writer: w.id, Seq: to,
		Kind: crdt.Kind(field[0] &^ guardedField), Guarded: field[0]&guardedField != 0,
		Value: x.value(number, head), Time: x.lastTime(w) + x.cols[colTimes].Varint(),
	}
	w.time, x.time = e.Time, e.Time
	if head&hasSeq != 0 {
		e.Seq -= clock.Seq(x.cols[colSeqs].Uvarint())
	}
	switch head & tagMask {
	case tagGiven:
		w.tag = uint64(e.Seq) - dots.Uvarint()
		e.Tag = w.tag
	case tagSame:
		e.Tag = w.tag
	case tagSeq:
		e.Tag = uint64(e.Seq)
	}
	if head&hasContext != 0 {
		if !x.readContext(w) {
			return false
		}
		e.CausalContext = x.context
	}
	x.rows = crdt.AppendRow(x.rows, x.key, &e)
	return from < e.Seq && e.Seq <= to && e.WellFormed()
}

// readContext sets x.context.
func (x *batchReader) readContext(w *writer) (ok bool) {
	x.context = x.context[:0]
	for differs := byte(dotFollowed); differs&dotFollowed != 0; {
		differs = x.cols[colContexts].Byte()
		if len(x.context) > len(x.writers) { // a row names a writer only once
			return false
		}
		if differs&dotIsIncarnation != 0 {
			x.context = append(x.context, x.incarnation)
			continue
		}
		if differs&dotOtherWriter != 0 {
			w.names = x.writer(colDots)
		}
		if w.names == nil {
			return false
		}
		if differs&dotOtherSeq != 0 {
			w.names.namedAt += clock.Seq(x.cols[colDots].Varint())
		}
		x.context = append(x.context, clock.Dot{Writer: w.names.id, Seq: w.names.namedAt})
	}
	return true
}

// doc sets x.key and x.incarnation.
func (x *batchReader) doc(w *writer, head byte) (ok bool) {
	switch head & docMask {
	case docSame:
		return x.hasDoc
	case docKnown:
		n := x.cols[colDocs].Uvarint()
		if n >= uint64(w.docs.Len()) {
			return false
		}
		r := wire.NewReader(w.docs.Item(int(n)))
		x.incarnation = clock.ReadDot(r)
		x.key = r.Rest()
	case docNew:
		shared := x.cols[colLengths].Uvarint()
		end, creator := x.text(colKeys), x.writer(colDots)
		if shared > uint64(len(w.key)) || creator == nil {
			return false
		}
		w.key = append(w.key[:shared], end...)
		w.incarnationSeq += clock.Seq(x.cols[colDots].Varint())
		x.key, x.incarnation = string(w.key), clock.Dot{Writer: creator.id, Seq: w.incarnationSeq}
		x.item = append(x.incarnation.Append(x.item[:0]), w.key...)
		w.docs.Add(x.item)
	default:
		return false
	}
	x.hasDoc = true
	return true
}

func (x *batchReader) value(field uint64, head byte) string {
	switch head & valueMask {
	case valueText:
		return x.text(colText)
	case valueWord:
		word, _ := x.name(colWords, &x.words)
		return word
	case valueInteger:
		last := x.lastInteger(field)
		*last += x.cols[colIntegers].Varint()
		x.item = strconv.AppendInt(x.item[:0], *last, 10)
	case valueShard:
		count := x.cols[colShards].Uvarint()
		x.item = crdt.AppendShard(x.item[:0], count, int64(count)+x.cols[colShards].Varint())
	}
	start := x.numbers.Len()
	x.numbers.Write(x.item)
	return x.numbers.String()[start:]
}
