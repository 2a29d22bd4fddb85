package snapshot

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// field decodes a changed field, whose old entries are those from start to end.
func (dec *deltaDecoder) field(field *crdt.Entry, group, start, end int) bool {
	d := &dec.new
	count := readSize(&dec.cols[group+countColumn])
	stamp := d.stamp - dec.cols[stampColumn].Uvarint()
	if dec.entriesLeft -= count; dec.entriesLeft < 0 || count > dec.cols[group+headColumn].Len() {
		return false
	}
	f := dec.context(group, field.Life.Writer, count)
	for range count {
		head := dec.cols[group+headColumn].Byte()
		d.entries = append(d.entries, crdt.Entry{})
		e, a := &d.entries[len(d.entries)-1], age{field: stamp}
		e.Life, e.Path, e.Kind, e.Guarded = field.Life, field.Path, crdt.Kind(head&kindMask), head&entryGuarded != 0
		if head&entryHeld == 0 {
			a.value = stamp - dec.cols[stampColumn].Uvarint()
		}
		if head&entryTagged != 0 {
			e.Tag = max(a.value, dec.since) + uint64(dec.cols[tagColumn].Varint())
		}
		if head&entryMarked != 0 {
			marks := readSize(&dec.cols[extraColumn])
			if dec.entriesLeft -= marks; dec.entriesLeft < 0 {
				return false
			}
			for range marks {
				e.Marks = append(e.Marks, dec.plainDot(e.Life.Writer))
			}
		}
		if code := dec.cols[group+writerColumn].Uvarint(); head&entryHeld == 0 {
			dec.change(e, code, a.value, &f)
		} else {
			e.Writer, _ = dec.writer(code, &f)
			i, ok := dec.old.findSlot(start, end, e)
			if !ok {
				return false
			}
			held := &dec.old.entries[i]
			e.Seq, e.Time, e.Value, e.Far, a.value = held.Seq, held.Time, held.Value, held.Far, dec.old.ages[i].value
			start = i + 1 // so that one long value cannot be made into many
		}
		d.ages = append(d.ages, a)
	}
	return true
}

// change decodes an entry's dot, time and value.
func (dec *deltaDecoder) change(e *crdt.Entry, writerCode, stamp uint64, f *fieldContext) {
	set := near
	if writerCode == sameChange {
		e.Writer, e.Seq, e.Time = dec.dot.Writer, dec.dot.Seq, dec.time
	} else {
		var w *writerState
		e.Writer, w = dec.writer(writerCode, f)
		set = dec.distance(w, f)
		e.Seq = dec.guessSeq(w, stamp) + clock.Seq(dec.bits.get(dec.cols[set+seqColumn].Byte()))
		guess, at := dec.guessTime(w, e.Seq)
		e.Time = guess + dec.bits.get(dec.cols[set+timeColumn].Byte())
		dec.saw(w, at, e, stamp, f)
	}
	switch {
	case e.Kind != crdt.Value:
		e.Value = dec.detail(e.Kind, set)
	case e.Dot() == e.Life:
		e.Value = dec.cols[birthColumn].Text()
	default:
		e.Value = dec.edit(f.group)
	}
}

func (dec *deltaDecoder) detail(kind crdt.Kind, set int) string {
	if kind == crdt.Tally {
		if count, start := dec.bits.getUnsigned(dec.cols[set+incrementsColumn].Byte()), len(dec.made); count > 0 {
			dec.made = crdt.AppendTally(dec.made, count, int64(count)+dec.bits.get(dec.cols[set+surplusColumn].Byte()))
			return stringOf(dec.made[start:])
		}
	}
	return dec.cols[extraColumn].Text()
}

func (dec *deltaDecoder) edit(group int) string {
	known := &dec.shapes[(group-firstGroup)/groupColumns]
	code := int(dec.cols[group+shapeColumn].Byte())
	if code == 0 || code > len(*known) {
		value := dec.cols[group+textColumn].Text()
		if isLearnt(value, len(*known)) {
			s, _ := shapeOf(value)
			*known = append(*known, s)
		}
		return value
	}
	s, start := &(*known)[code-1], len(dec.made)
	if s.digits == 0 {
		return s.after
	}
	dec.made = s.append(dec.made, int64(dec.bits.getUnsigned(dec.cols[group+numberColumn].Byte())))
	return stringOf(dec.made[start:])
}

func (dec *deltaDecoder) writer(code uint64, f *fieldContext) (id clock.WriterID, w *writerState) {
	switch code {
	case sameChange, zeroWriter: // the first makes no sense here, and the hash will say so
		w = &dec.writers[0]
	case favouriteWriter:
		id, w = dec.favourite.id, dec.favourite
	case lifeWriter:
		id, w = f.life, dec.find(f.life)
	case unknownWriter:
		id, w = clock.WriterID(dec.cols[extraColumn].Uint64()), &dec.unknown
	default:
		gap := (code-otherWriter)<<f.gapBits | dec.bits.getBits(f.gapBits)
		w = &dec.writers[(uint64(f.position)+gap)%uint64(len(dec.writers))]
		id = w.id
	}
	f.position = w.position
	return id, w
}

func (dec *deltaDecoder) plainDot(ofLife clock.WriterID) clock.Dot {
	f := dec.context(lastGroup, ofLife, 1)
	id, w := dec.writer(dec.cols[lastGroup+writerColumn].Uvarint(), &f)
	return clock.Dot{Writer: id, Seq: w.cut + clock.Seq(dec.bits.get(dec.cols[distant+seqColumn].Byte()))}
}
