package stream

import (
	"cmp"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Where a row stands in its span.
const (
	standsFirst = iota
	standsInSameDoc
	standsInOtherDoc
	stands
)

// row codes the next row of a span. An encoder takes it from rows.
func (x *coder) row(rows *wire.Reader, from, to clock.Seq) {
	a, e := x.author, &x.entry
	key, incarnation, seq := x.key, e.Incarnation, e.Seq
	if !x.Decoding() {
		x.key = rows.Text()
		x.parsed.Reuse()
		x.parsed.ReadEntry(rows, e)
		if rows.Err() != nil || e.Writer != a.id || e.Seq <= from || e.Seq > to {
			x.failed = true
			return
		}
	}
	isOpened := seq == from && x.opening >= 0
	sameDoc := !isOpened && x.notes != nil && x.Flag(&x.field.sameDoc, e.Incarnation == incarnation && x.key == key)
	stand := standsFirst
	if seq > from {
		stand = standsInOtherDoc - index(sameDoc)
	}
	if e.Writer = a.id; to-from > 1 {
		e.Seq = seq + clock.Seq(x.Step(&x.odds.seq[stand], int64(e.Seq-seq)))
	} else {
		e.Seq = to
	}
	if isOpened {
		x.enter(x.opening)
	} else if !sameDoc {
		x.doc(stand)
	}
	field := x.fieldName()
	if x.failed {
		return
	}

	last := cmp.Or(a.time, x.time)
	e.Time = last + x.Step(&x.odds.time[stand], e.Time-last)
	a.time, x.time = e.Time, e.Time
	x.tag()
	if e.Kind == crdt.Shard {
		x.shard(x.notes.find(field | noteOfShard))
		x.causalContext(nil, false)
	} else {
		if len(a.contexts) > maxContextBytes {
			a.forgetContexts()
			x.unlisted = notes{}
		}
		x.value()
		x.causalContext(x.notes.find(field))
	}
	if x.Decoding() {
		x.rows = crdt.AppendRow(x.rows, x.key, e)
		x.failed = x.failed || e.Seq <= from || e.Seq > to || !e.WellFormed()
	}
}

// guardedField is added to the kind in the first byte of a field's name.
const guardedField = 0x10

// fieldName codes a row's path, kind and guard: by their number plus one, which it returns, or by zero and then in full.
func (x *coder) fieldName() note {
	e, before := &x.entry, x.field
	var sent uint64
	if !x.Decoding() {
		x.item = append(append(x.item[:0], byte(e.Kind)|byte(guardedField*index(e.Guarded))), e.Path...)
		if n, known := x.fields.Intern(x.item); known {
			sent = uint64(n + 1)
		}
	}
	if before != &x.odds.first && x.Flag(&before.asBefore, sent == before.next) {
		sent = before.next
	} else {
		sent = x.Count(&before.nextField, sent)
	}
	var name string
	if sent == 0 {
		if name = x.literal(x.Count(&x.odds.nameLength, uint64(len(x.item))), stringOf(x.item)); x.Decoding() {
			x.fields.Add(bytesOf(name))
		}
		sent = uint64(x.fields.Len())
	} else if sent <= uint64(x.fields.Len()) {
		name = x.fields.Item(int(sent - 1))
	}
	if name == "" {
		x.failed = true
	} else if x.Decoding() {
		e.Path, e.Kind, e.Guarded = crdt.Path(name[1:]), crdt.Kind(name[0]&^guardedField), name[0]&guardedField != 0
	}
	odds := &x.fieldOdds[sent%maxFieldOdds]
	if *odds == nil {
		*odds = new(fieldOdds)
	}
	before.next, x.field = sent, *odds
	return note(max(sent, 1))
}

func (x *coder) tag() {
	switch a, e, f := x.author, &x.entry, x.field; {
	case x.Flag(&f.noTag, e.Tag == 0):
		e.Tag = 0
	case x.Flag(&f.sameTag, e.Tag == a.tag):
		e.Tag = a.tag
	case x.Flag(&f.seqTag, e.Tag == uint64(e.Seq)):
		e.Tag = uint64(e.Seq)
	default:
		e.Tag = uint64(e.Seq) - x.Count(&x.odds.tag, uint64(e.Seq)-e.Tag)
		a.tag = e.Tag
	}
}
