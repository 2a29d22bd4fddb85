package snapshot

import (
	"tideline/internal/clock"
	"tideline/internal/wire"
)

// encodeDelta describes a range to someone who holds the ancestor numbered
// since. The snapshot has forgotten what was removed, but a stamp that is no
// later than since proves that the receiver has the same thing:
//
//   - a document's stamp: all of it. It is only counted.
//   - placed: the key, with no other key between it and its predecessor here.
//     So the document is the receiver's next one, and needs no name. Otherwise
//     the key is sent, and the receiver drops whatever it has before that.
//   - shaped: the list of fields, so a bit each can say which have changed.
//     Otherwise the list is sent, and the receiver drops any others.
//   - a field's stamp: all of its entries. Otherwise they are listed.
//   - a value's stamp: that entry, so only its slot and marks are sent.
func encodeDelta(out []byte, r *reader, m *Manifest, rng int, blocks []block, since uint64) ([]byte, error) {
	enc := deltaEncoder{reader: r, dictionary: newDictionary(m.Cut), manifest: m, since: since, key: m.after(rng)}
	s := scanner{reader: r, blocks: blocks}
	var d document
	for skipped := uint64(0); len(s.blocks) > 0; {
		if b := s.untouched(); b != nil && b.stamp <= since {
			skipped += uint64(b.docs)
			s.skipBlocks(1)
			continue
		}
		if !s.peek() {
			break
		}
		if s.rec.stamp <= since {
			skipped++
		} else if s.decode(&d) {
			enc.uvarint(skipColumn, skipped)
			skipped = 0
			if err := enc.document(&d); err != nil {
				return nil, err
			}
		} else {
			break
		}
		s.pass()
	}
	if s.err != nil {
		return nil, s.err
	}
	enc.bits.flush(&enc.cols)
	return appendColumns(out, &enc.cols, r.pace)
}

type deltaEncoder struct {
	*reader
	dictionary
	manifest *Manifest
	since    uint64
	key      string // the last one sent
	cols     [columns][]byte
	bits     bitWriter
}

func (enc *deltaEncoder) uvarint(col int, v uint64) {
	enc.cols[col] = wire.AppendUvarint(enc.cols[col], v)
}

func (enc *deltaEncoder) document(d *document) error {
	flags := flagIf(d.placed > enc.since, docPlaced) | flagIf(d.shaped > enc.since, docShaped) | flagIf(d.unsettled, docUnsettled)
	enc.uvarint(docColumn, flags|(enc.manifest.Number-d.stamp)<<3)
	if flags&docPlaced != 0 {
		shared := 0
		for shared < min(len(d.key), len(enc.key)) && d.key[shared] == enc.key[shared] {
			shared++
		}
		enc.uvarint(stampColumn, d.stamp-d.placed)
		enc.uvarint(nameColumn, uint64(shared))
		enc.cols[nameColumn], enc.key = wire.AppendString(enc.cols[nameColumn], d.key[shared:]), d.key
	}
	if flags&docShaped != 0 {
		enc.uvarint(stampColumn, d.stamp-d.shaped)
		enc.fieldNames(d)
	}

	for n, start, end := 0, 0, 0; start < len(d.entries); n, start = n+1, end {
		end = fieldEnd(d.entries, start)
		if n%8 == 0 {
			enc.cols[maskColumn] = append(enc.cols[maskColumn], 0)
		}
		if d.ages[start].field <= enc.since {
			continue
		}
		enc.cols[maskColumn][len(enc.cols[maskColumn])-1] |= 1 << (n % 8)
		enc.uvarint(countColumn, uint64(end-start))
		enc.uvarint(stampColumn, d.stamp-d.ages[start].field)
		for i := start; i < end; i++ {
			if err := enc.entry(d, i); err != nil {
				return err
			}
		}
	}
	return enc.pace.spend(len(d.entries) * entryCostBytes)
}

// entryCostBytes is what coding one entry costs, in the pacer's terms.
const entryCostBytes = 32

// Codes in nameColumn, before each path.
const (
	noMoreFields = iota
	sameLife
	otherLife
)

func (enc *deltaEncoder) fieldNames(d *document) {
	var life clock.Dot
	for i := 0; i < len(d.entries); i = fieldEnd(d.entries, i) {
		e := &d.entries[i]
		if e.Life == life {
			enc.uvarint(nameColumn, sameLife)
		} else {
			enc.uvarint(nameColumn, otherLife)
			enc.plainDot(e.Life, 0)
		}
		enc.cols[nameColumn], life = wire.AppendString(enc.cols[nameColumn], string(e.Path)), e.Life
	}
	enc.uvarint(nameColumn, noMoreFields)
}

func (enc *deltaEncoder) entry(d *document, i int) error {
	e, a := &d.entries[i], d.ages[i]
	held := a.value <= enc.since
	head := uint64(e.Kind) | flagIf(held, entryHeld) | flagIf(e.Tag != 0, entryTagged) |
		flagIf(len(e.Marks) > 0, entryMarked) | flagIf(e.Guarded, entryGuarded)
	enc.cols[headColumn] = append(enc.cols[headColumn], byte(head))
	if e.Tag != 0 {
		enc.uvarint(extraColumn, e.Tag)
	}
	if len(e.Marks) > 0 {
		enc.uvarint(countColumn, uint64(len(e.Marks)))
		for _, mark := range e.Marks {
			enc.plainDot(mark, e.Life.Writer)
		}
	}
	if held {
		enc.writer(e.Writer, e.Life.Writer)
		return nil
	}

	enc.uvarint(stampColumn, a.field-a.value)
	if e.Dot() == enc.dot && e.Time == enc.time {
		enc.uvarint(writerColumn, sameChange)
	} else {
		w := enc.writer(e.Writer, e.Life.Writer)
		enc.bits.put(&enc.cols, seqColumn, int64(e.Seq-w.seq))
		guess, at := enc.guessTime(w, e.Seq)
		enc.bits.put(&enc.cols, timeColumn, e.Time-guess)
		enc.saw(w, at, e)
	}
	value := e.Value
	if e.Far != 0 {
		var err error
		if value, err = enc.value(d.farValue(e.Far)); err != nil {
			return err
		}
	}
	col := enc.valueColumn(e)
	enc.cols[col] = wire.AppendString(enc.cols[col], value)
	return nil
}

func (enc *deltaEncoder) writer(w, ofLife clock.WriterID) *writerState {
	state, code := enc.find(w)
	if w == ofLife {
		code = lifeWriter
	} else if code == unknownWriter {
		enc.cols[extraColumn] = wire.AppendUint64(enc.cols[extraColumn], uint64(w))
	}
	enc.uvarint(writerColumn, code)
	return state
}

// plainDot sends a dot that has no time with it: a life or a mark.
func (enc *deltaEncoder) plainDot(dot clock.Dot, ofLife clock.WriterID) {
	enc.bits.put(&enc.cols, seqColumn, int64(dot.Seq-enc.writer(dot.Writer, ofLife).seq))
}
