package snapshot

import (
	"tideline/internal/clock"
	"tideline/internal/merge"
	"tideline/internal/wire"
)

// maxDeltaGrowth bounds a delta's columns, as a multiple of the range's own size.
const maxDeltaGrowth = 8

// applyDelta is the inverse of encodeDelta. The rewriter's old blocks must
// cover the range's keys. The caller checks the range's hash; the checks here
// only keep a wrong delta from taking more memory or time than a right one.
func applyDelta(in *wire.Reader, m *Manifest, rng int, w *rewriter) ([]block, error) {
	want := m.Ranges[rng]
	room := want.HotBytes + want.ColdBytes
	dec := deltaDecoder{dictionary: newDictionary(m.Cut), manifest: m, key: m.after(rng), entriesLeft: want.HotBytes / 2}
	if !readColumns(in, &dec.cols, maxDeltaGrowth*room) {
		return nil, ErrMismatch
	}
	w.seek(m.after(rng) + "\x00")
	ok := true
	for skips := &dec.cols[skipColumn]; ok && w.err == nil && skips.Len() > 0; {
		position := w.docs + readSize(skips)
		w.copyUntil(min(position, want.Docs))
		if ok = w.docs == position && position < want.Docs && w.bytes < room && dec.document(w); ok {
			w.put(&dec.new)
			if err := w.pace.spend(len(dec.new.entries) * entryCostBytes); err != nil {
				return nil, err
			}
		}
	}
	if ok {
		w.copyUntil(want.Docs)
		w.endBlock()
	}
	if w.err != nil {
		return nil, w.err
	}
	for i := range dec.cols {
		ok = ok && dec.cols[i].Done() == nil
	}
	if !ok {
		return nil, ErrMismatch
	}
	return w.out, nil
}

type deltaDecoder struct {
	dictionary
	manifest    *Manifest
	key         string // the last one sent
	cols        [columns]wire.Reader
	bits        bitReader
	entriesLeft int // no entry of the range takes less than two bytes
	old, new    document
	fields      []merge.Entry // the new document's lives and paths
}

// document decodes the next changed document into dec.new, and moves w beyond
// the old ones that it replaces. It reports whether the delta made sense.
func (dec *deltaDecoder) document(w *rewriter) bool {
	old, d, names, stamps := &dec.old, &dec.new, &dec.cols[nameColumn], &dec.cols[stampColumn]
	flags := dec.cols[docColumn].Uvarint()
	stamp := dec.manifest.Number - flags>>3
	if flags&docPlaced != 0 {
		shared := readSize(names)
		if shared > len(dec.key) {
			return false
		}
		dec.key = dec.key[:shared] + names.Text()
		if old.reset(dec.key); w.seek(dec.key) && w.rec.key == dec.key {
			w.take(old)
		}
		old.placed = stamp - stamps.Uvarint()
	} else if !w.take(old) {
		return false
	}
	*d = document{
		key: old.key, unsettled: flags&docUnsettled != 0, stamp: stamp, placed: old.placed, shaped: old.shaped,
		entries: d.entries[:0], ages: d.ages[:0], far: old.far, seal: old.seal, farEnds: old.farEnds,
	}

	shape := old.entries
	if flags&docShaped != 0 {
		d.shaped = stamp - stamps.Uvarint()
		shape = dec.fieldNames()
	}
	var mask byte
	for n, i, start, end := 0, 0, 0, 0; i < len(shape); n++ {
		field := &shape[i]
		if flags&docShaped != 0 {
			start, end = old.findField(end, field)
			i++
		} else {
			start, end = i, fieldEnd(shape, i)
			i = end
		}
		if n%8 == 0 {
			mask = dec.cols[maskColumn].Byte()
		}
		if mask&(1<<(n%8)) == 0 {
			d.entries, d.ages = append(d.entries, old.entries[start:end]...), append(d.ages, old.ages[start:end]...)
		} else if !dec.field(field, start, end) {
			return false
		}
	}
	return true
}

func (dec *deltaDecoder) fieldNames() []merge.Entry {
	names := &dec.cols[nameColumn]
	dec.fields = dec.fields[:0]
	var life clock.Dot
	for code := names.Uvarint(); code != noMoreFields && len(dec.fields) < dec.entriesLeft; code = names.Uvarint() {
		if code == otherLife {
			life = dec.plainDot(0)
		}
		dec.fields = append(dec.fields, merge.Entry{Life: life, Path: merge.Path(names.Text())})
	}
	return dec.fields
}

// field decodes a changed field, whose old entries are those from start to end.
func (dec *deltaDecoder) field(field *merge.Entry, start, end int) bool {
	d := &dec.new
	count := readSize(&dec.cols[countColumn])
	stamp := d.stamp - dec.cols[stampColumn].Uvarint()
	if dec.entriesLeft -= count; dec.entriesLeft < 0 || count > dec.cols[headColumn].Len() {
		return false
	}
	for range count {
		head := dec.cols[headColumn].Byte()
		e := merge.Entry{Life: field.Life, Path: field.Path, Kind: merge.Kind(head & kindMask), Guarded: head&entryGuarded != 0}
		if head&entryTagged != 0 {
			e.Tag = dec.cols[extraColumn].Uvarint()
		}
		if head&entryMarked != 0 {
			marks := readSize(&dec.cols[countColumn])
			if dec.entriesLeft -= marks; dec.entriesLeft < 0 {
				return false
			}
			for range marks {
				e.Marks = append(e.Marks, dec.plainDot(e.Life.Writer))
			}
		}
		a := age{field: stamp}
		if head&entryHeld != 0 {
			e.Writer, _ = dec.writer(dec.cols[writerColumn].Uvarint(), e.Life.Writer)
			i, ok := dec.old.findSlot(start, end, &e)
			if !ok {
				return false
			}
			held := &dec.old.entries[i]
			e.Seq, e.Time, e.Value, e.Far, a.value = held.Seq, held.Time, held.Value, held.Far, dec.old.ages[i].value
			start = i + 1 // so that one long value cannot be made into many
		} else {
			a.value = stamp - dec.cols[stampColumn].Uvarint()
			dec.change(&e)
		}
		d.entries, d.ages = append(d.entries, e), append(d.ages, a)
	}
	return true
}

// change decodes an entry's dot, time and value.
func (dec *deltaDecoder) change(e *merge.Entry) {
	if code := dec.cols[writerColumn].Uvarint(); code == sameChange {
		e.Writer, e.Seq, e.Time = dec.dot.Writer, dec.dot.Seq, dec.time
	} else {
		var w *writerState
		e.Writer, w = dec.writer(code, e.Life.Writer)
		e.Seq = w.seq + clock.Seq(dec.bits.get(&dec.cols, seqColumn))
		guess, at := dec.guessTime(w, e.Seq)
		e.Time = guess + dec.bits.get(&dec.cols, timeColumn)
		dec.saw(w, at, e)
	}
	e.Value = dec.cols[dec.valueColumn(e)].Text()
}

func (dec *deltaDecoder) writer(code uint64, ofLife clock.WriterID) (clock.WriterID, *writerState) {
	switch {
	case code == lifeWriter:
		state, _ := dec.find(ofLife)
		return ofLife, state
	case code == unknownWriter:
		return clock.WriterID(dec.cols[extraColumn].Uint64()), &dec.unknown
	case code >= knownWriter && code-knownWriter < uint64(len(dec.writers)):
		state := &dec.writers[code-knownWriter]
		return state.id, state
	}
	dec.cols[writerColumn].Fail()
	return 0, &dec.unknown
}

func (dec *deltaDecoder) plainDot(ofLife clock.WriterID) clock.Dot {
	w, state := dec.writer(dec.cols[writerColumn].Uvarint(), ofLife)
	return clock.Dot{Writer: w, Seq: state.seq + clock.Seq(dec.bits.get(&dec.cols, seqColumn))}
}
