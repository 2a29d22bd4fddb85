package codec

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Encoder is the sending end of a link. Its zero value is ready for use.
type Encoder struct {
	memory
	byID      map[clock.WriterID]*writer
	forgotten []*writer // and not yet announced
	restart   bool
}

// Forget frees the documents remembered for a writer that has left the link.
// The decoder follows suit at the next batch, which may be empty.
func (e *Encoder) Forget(id clock.WriterID) {
	if w := e.byID[id]; w != nil && w.bytes() > 0 {
		// A decoder that is over the bound takes nothing but a restart.
		e.restart = e.restart || e.bytes > maxMemoryBytes
		e.forget(w)
		e.forgotten = append(e.forgotten, w)
	}
}

// Forgetful reports whether the decoder has yet to hear of a Forget. If so, a batch
// is worth sending even with no spans, so that the far end can free that writer's state.
func (e *Encoder) Forgetful() bool { return len(e.forgotten) > 0 }

// Append adds one batch to b. It is shortest when each writer's spans stand
// together and in order. After an error the batch must not be sent, but the
// encoder may still be used.
func (e *Encoder) Append(b []byte, spans []crdt.Span) ([]byte, error) {
	head := byte(version)
	if e.restart || e.bytes > maxMemoryBytes {
		*e, head = Encoder{}, version|flagRestart
	}
	x := batchWriters.Get().(*batchWriter)
	defer x.release()
	x.Encoder = e
	if err := x.batch(spans); err != nil {
		e.restart = true
		return nil, err
	}
	b = append(b, head)
	for i, column := range x.cols {
		if i < colKeys {
			b = AppendColumn(b, column)
		} else {
			b = AppendTextColumn(b, column)
		}
	}
	return b, nil
}

// batchWriter sorts one batch into columns.
type batchWriter struct {
	*Encoder
	cols [columns][]byte
	item []byte
	// The previous row's document, if this group has had a row.
	key         string
	incarnation clock.Dot
	hasDoc      bool
}

var batchWriters = sync.Pool{New: func() any { return new(batchWriter) }}

func (x *batchWriter) release() {
	for i := range x.cols {
		x.cols[i] = x.cols[i][:0]
	}
	x.Encoder, x.key = nil, ""
	batchWriters.Put(x)
}

func (x *batchWriter) uvarint(col int, v uint64) { x.cols[col] = binary.AppendUvarint(x.cols[col], v) }
func (x *batchWriter) varint(col int, v int64)   { x.cols[col] = binary.AppendVarint(x.cols[col], v) }

func (x *batchWriter) text(col int, s string) {
	x.uvarint(colLengths, uint64(len(s)))
	x.cols[col] = append(x.cols[col], s...)
}

// name writes x.item as its number plus one, or as zero and then in full.
func (x *batchWriter) name(col int, d *dictionary.Dictionary) (sent uint64) {
	if n, known := d.Intern(x.item); known {
		x.uvarint(col, uint64(n+1))
		return uint64(n + 1)
	}
	x.uvarint(col, 0)
	x.text(colText, string(x.item))
	return 0
}

func (x *batchWriter) writer(col int, id clock.WriterID) *writer {
	if w := x.byID[id]; w != nil {
		x.uvarint(col, uint64(w.number+1))
		return w
	}
	if x.byID == nil {
		x.byID = map[clock.WriterID]*writer{}
	}
	x.byID[id] = x.addWriter(id)
	x.cols[col] = wire.AppendUint64(append(x.cols[col], 0), uint64(id))
	return x.byID[id]
}

func (x *batchWriter) batch(spans []crdt.Span) error {
	x.uvarint(colGroups, uint64(len(x.forgotten)))
	for _, w := range x.forgotten {
		x.uvarint(colGroups, uint64(w.number+1))
	}
	x.forgotten = nil
	size := 0
	for _, s := range spans {
		size += Size(s)
	}
	if size > MaxBatchBytes {
		return fmt.Errorf("encode a batch of %d bytes: the limit is %d", size, MaxBatchBytes)
	}
	for len(spans) > 0 {
		n := 1
		for n < len(spans) && spans[n].Writer == spans[0].Writer && spans[n].From == spans[n-1].To {
			n++
		}
		if err := x.group(spans[:n]); err != nil {
			return err
		}
		spans = spans[n:]
	}
	return nil
}

// group writes consecutive spans of one writer.
func (x *batchWriter) group(spans []crdt.Span) error {
	w := x.writer(colGroups, spans[0].Writer)
	x.varint(colGroups, int64(spans[0].From-w.seq))
	x.uvarint(colGroups, uint64(len(spans)))
	x.hasDoc = false
	before := w.bytes()
	var e crdt.Entry
	for _, s := range spans {
		r, rows := wire.NewReader(s.Rows), uint64(0)
		for ; r.Len() > 0; rows++ {
			key := crdt.ReadRow(r, &e)
			if r.Err() != nil || e.Writer != s.Writer || e.Seq <= s.From || e.Seq > s.To {
				r.Fail()
				break
			}
			x.row(w, s.To, key, &e)
		}
		if r.Err() != nil || s.To <= s.From {
			return fmt.Errorf("encode changes %d to %d of %s: %w", s.From+1, s.To, s.Writer, wire.ErrMalformed)
		}
		if s.To-s.From == 1 {
			x.uvarint(colSpans, rows<<1)
		} else {
			x.uvarint(colSpans, rows<<1|1)
			x.uvarint(colSpans, uint64(s.To-s.From))
		}
		w.seq = s.To
	}
	x.bytes += w.bytes() - before
	return nil
}

func (x *batchWriter) row(w *writer, to clock.Seq, key string, e *crdt.Entry) {
	head := x.doc(w, key, e.Incarnation)

	kind := byte(e.Kind)
	if e.Guarded {
		kind |= guardedField
	}
	x.item = append(append(x.item[:0], kind), e.Path...)
	head |= x.value(x.name(colFields, &x.fields), e)

	x.varint(colTimes, e.Time-x.lastTime(w))
	w.time, x.time = e.Time, e.Time
	if e.Seq != to {
		head |= hasSeq
		x.uvarint(colSeqs, uint64(to-e.Seq))
	}
	switch e.Tag {
	case 0:
	case w.tag:
		head |= tagSame
	case uint64(e.Seq):
		head |= tagSeq
	default:
		head, w.tag = head|tagGiven, e.Tag
		x.uvarint(colDots, uint64(e.Seq)-e.Tag)
	}
	if len(e.CausalContext) > 0 {
		head |= hasContext
		x.context(w, e)
	}
	x.cols[colHeads] = append(x.cols[colHeads], head)
}

func (x *batchWriter) context(w *writer, e *crdt.Entry) {
	for i, m := range e.CausalContext {
		differs := byte(dotIsIncarnation)
		if m != e.Incarnation {
			differs = x.contextDot(w, m)
		}
		if i < len(e.CausalContext)-1 {
			differs |= dotFollowed
		}
		x.cols[colContexts] = append(x.cols[colContexts], differs)
	}
}

func (x *batchWriter) contextDot(w *writer, m clock.Dot) (differs byte) {
	if w.names == nil || w.names.id != m.Writer {
		differs |= dotOtherWriter
		w.names = x.writer(colDots, m.Writer)
	}
	if m.Seq != w.names.namedAt {
		differs |= dotOtherSeq
		x.varint(colDots, int64(m.Seq-w.names.namedAt))
		w.names.namedAt = m.Seq
	}
	return differs
}

func (x *batchWriter) doc(w *writer, key string, incarnation clock.Dot) (head byte) {
	if x.hasDoc && incarnation == x.incarnation && key == x.key {
		return docSame
	}
	x.key, x.incarnation = key, incarnation
	x.hasDoc = true
	x.item = append(incarnation.Append(x.item[:0]), key...)
	if n, known := w.docs.Intern(x.item); known {
		x.uvarint(colDocs, uint64(n))
		return docKnown
	}
	shared := SharedPrefix(w.key, key)
	x.uvarint(colLengths, uint64(shared))
	x.text(colKeys, key[shared:])
	x.writer(colDots, incarnation.Writer)
	x.varint(colDots, int64(incarnation.Seq-w.incarnationSeq))
	w.key, w.incarnationSeq = append(w.key[:0], key...), incarnation.Seq
	return docNew
}

func (x *batchWriter) value(field uint64, e *crdt.Entry) (head byte) {
	if e.Kind == crdt.Shard {
		if count, sum, ok := crdt.ParseShard(e.Value); ok {
			x.uvarint(colShards, count)
			x.varint(colShards, sum-int64(count)) // most counters count by ones
			return valueShard
		}
	} else if n, ok := ParseInteger(e.Value); ok {
		last := x.lastInteger(field)
		x.varint(colIntegers, n-*last)
		*last = n
		return valueInteger
	}
	if len(e.Value) <= maxWordLength {
		x.item = append(x.item[:0], e.Value...)
		x.name(colWords, &x.words)
		return valueWord
	}
	x.text(colText, e.Value)
	return valueText
}
