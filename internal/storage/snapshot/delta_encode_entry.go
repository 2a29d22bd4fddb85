package snapshot

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// entry sends the ith entry of a document, whose field has changed.
func (enc *deltaEncoder) entry(d *document, i int, f *fieldContext) error {
	e, a := &d.entries[i], d.ages[i]
	held := a.value <= enc.since
	head := uint64(e.Kind) | flagIf(held, entryHeld) | flagIf(e.Tag != 0, entryTagged) |
		flagIf(len(e.Marks) > 0, entryMarked) | flagIf(e.Guarded, entryGuarded)
	enc.byte(f.group+headColumn, byte(head))
	if !held {
		enc.uvarint(stampColumn, a.field-a.value)
	}
	if e.Tag != 0 { // mostly an era, which is an epoch's number
		enc.cols[tagColumn] = wire.AppendVarint(enc.cols[tagColumn], int64(e.Tag-max(a.value, enc.since)))
	}
	if len(e.Marks) > 0 {
		enc.uvarint(extraColumn, uint64(len(e.Marks)))
		for _, mark := range e.Marks {
			enc.plainDot(mark, e.Life.Writer)
		}
	}
	if held {
		enc.writer(e.Writer, f)
		return nil
	}

	set := near
	if e.Dot() == enc.dot && e.Time == enc.time {
		enc.uvarint(f.group+writerColumn, sameChange)
	} else {
		w := enc.writer(e.Writer, f)
		set = enc.distance(w, f)
		enc.byte(set+seqColumn, enc.bits.put(int64(e.Seq-enc.guessSeq(w, a.value))))
		guess, at := enc.guessTime(w, e.Seq)
		enc.byte(set+timeColumn, enc.bits.put(e.Time-guess))
		enc.saw(w, at, e, a.value, f)
	}
	value := e.Value
	if e.Far != 0 {
		var err error
		if value, err = enc.value(d.farValue(e.Far)); err != nil {
			return err
		}
	}
	switch {
	case e.Kind != crdt.Value:
		enc.detail(e.Kind, value, set)
	case e.Dot() == e.Life:
		enc.cols[birthColumn] = wire.AppendString(enc.cols[birthColumn], value)
	default:
		enc.edit(value, f.group)
	}
	return nil
}

// detail sends a value that is not JSON. Most are tallies.
func (enc *deltaEncoder) detail(kind crdt.Kind, value string, set int) {
	if kind == crdt.Tally {
		if count, sum, ok := crdt.ParseTally(value); ok && count > 0 {
			enc.byte(set+incrementsColumn, enc.bits.putUnsigned(count))
			enc.byte(set+surplusColumn, enc.bits.put(sum-int64(count)))
			return
		}
		enc.byte(set+incrementsColumn, 0)
	}
	enc.cols[extraColumn] = wire.AppendString(enc.cols[extraColumn], value)
}

func (enc *deltaEncoder) edit(value string, group int) {
	g := (group - firstGroup) / groupColumns
	var s shape
	var number int64
	var code byte
	if len(value) <= maxShapeBytes {
		s, number = shapeOf(value)
		code = enc.known[g][s]
	}
	if enc.byte(group+shapeColumn, code); code != 0 {
		if s.digits != 0 {
			enc.byte(group+numberColumn, enc.bits.putUnsigned(uint64(number)))
		}
		return
	}
	enc.cols[group+textColumn] = wire.AppendString(enc.cols[group+textColumn], value)
	if isLearnt(value, len(enc.known[g])) {
		if enc.known[g] == nil {
			enc.known[g] = map[shape]byte{}
		}
		s, _ = shapeOf(strings.Clone(value))
		enc.known[g][s] = byte(len(enc.known[g]) + 1)
	}
}

func (enc *deltaEncoder) writer(w clock.WriterID, f *fieldContext) *writerState {
	state := enc.find(w)
	var code uint64
	switch {
	case w == 0:
		code = zeroWriter
	case state == enc.favourite:
		code = favouriteWriter
	case w == f.life:
		code = lifeWriter
	case state == &enc.unknown:
		code, enc.cols[extraColumn] = unknownWriter, wire.AppendUint64(enc.cols[extraColumn], uint64(w))
	default:
		gap := uint64((state.position - f.position + len(enc.writers)) % len(enc.writers))
		enc.bits.putBits(gap, f.gapBits)
		code = otherWriter + gap>>f.gapBits
	}
	f.position = state.position
	enc.uvarint(f.group+writerColumn, code)
	return state
}

// plainDot sends a dot that has no time with it: a life or a mark.
func (enc *deltaEncoder) plainDot(dot clock.Dot, ofLife clock.WriterID) {
	f := enc.context(lastGroup, ofLife, 1)
	w := enc.writer(dot.Writer, &f)
	enc.byte(distant+seqColumn, enc.bits.put(int64(dot.Seq-w.cut)))
}
