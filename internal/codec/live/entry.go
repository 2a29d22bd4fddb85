package live

import (
	"cmp"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// An entry begins with a symbol for its form. The lowest three bits say how its value is coded, and the next two its tag.
const (
	valueMask = 7

	tagNone  = 0 << 3
	tagSame  = 1 << 3 // as its author's last tagGiven
	tagSeq   = 2 << 3
	tagGiven = 3 << 3
	tagMask  = 3 << 3

	// sameTime says that its time is that of its author's last row.
	sameTime = 1 << 5
)

// entry codes a row's time, tag, value and causal context.
func (x *coder) entry(r *row) {
	a, e, odds := r.author, &r.entry, r.field.odds
	last := cmp.Or(a.time, x.time)
	var v value
	var form byte
	if !x.Decoding() {
		if form = odds.values.classify(e, &v) | a.tagForm(e); e.Time == last {
			form |= sameTime
		}
	}
	forms := &odds.form
	if r.opensSpan {
		forms = &odds.firstForm
	}
	if form = x.Symbol(forms, form); form&sameTime == 0 {
		last += x.Signed(&x.odds.time, e.Time-last)
	}
	e.Time, a.time, x.time = last, last, last
	x.tag(a, e, form&tagMask)

	tag := r.noteTag
	if form&valueMask == valueShard {
		x.shard(r, &v, tag)
		x.causalContext(r, nil, 0)
		return
	}
	x.value(&odds.values, e, &v, form&valueMask)
	x.causalContext(r, a.findNote(tag), tag)
}

func (a *author) tagForm(e *crdt.Entry) byte {
	switch e.Tag {
	case 0:
		return tagNone
	case a.tag:
		return tagSame
	case uint64(e.Seq):
		return tagSeq
	}
	return tagGiven
}

func (x *coder) tag(a *author, e *crdt.Entry, form byte) {
	switch form {
	case tagNone:
		e.Tag = 0
	case tagSame:
		e.Tag = a.tag
	case tagSeq:
		e.Tag = uint64(e.Seq)
	default:
		e.Tag = uint64(e.Seq) - x.Number(&x.odds.tag, uint64(e.Seq)-e.Tag)
		a.tag = e.Tag
	}
}
