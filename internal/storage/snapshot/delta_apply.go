package snapshot

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// maxDeltaGrowth bounds a delta's columns, as a multiple of the size of what they describe.
const maxDeltaGrowth = 8

// recordDecoder is the inverse of [recordEncoder]. Its memory serves one range after another.
type recordDecoder struct {
	primer      *primer
	key         string // the last one sent
	in          column.Readers
	bits        column.BitReader
	dots        primedDots
	values      column.ValueDecoder
	entriesLeft int // no entry of the range takes less than two bytes
	old, new    document
	fields      []crdt.Entry // the new document's incarnations and paths
	made        []byte       // its values that were not sent as they are
}

// apply has w write a range. Its old blocks must cover the range's keys. The
// caller checks the range's hash; the checks here only keep a wrong delta from
// taking more memory or time than a right one.
func (dec *recordDecoder) apply(in *wire.Reader, p *primer, rng int, since uint64, w *rewriter) error {
	want := p.Ranges[rng]
	// Paths are sent spelt out, and a record may name one in no bytes of its own.
	dec.in.Read(in, maxDeltaGrowth*want.bytes()+maxPathBytes*want.HotBytes/2, p.phrases)
	if in.Done() != nil {
		return ErrMismatch
	}
	dec.primer = p
	dec.key = p.after(rng)
	dec.entriesLeft = want.HotBytes / 2
	dec.bits = dec.in.Bits(recordBits)
	dec.dots.start(p, since)
	dec.values.Reset()

	w.seek(p.after(rng) + "\x00")
	for skips := &dec.in.Cols[recordSkips]; skips.Len() > 0; {
		position := w.docs + readSize(skips)
		w.copyUntil(min(position, want.Docs))
		plausible := w.docs == position && position < want.Docs && w.bytes < want.bytes()
		if !plausible || !dec.document(w) {
			return w.errOr(ErrMismatch)
		}
		w.put(&dec.new)
		if err := w.errOr(w.pace.spend(len(dec.new.entries) * entryCostBytes)); err != nil {
			return err
		}
	}
	w.copyUntil(want.Docs)
	w.finish()
	if !dec.in.Done() || !dec.bits.Done() {
		return w.errOr(ErrMismatch)
	}
	return w.err
}

// document decodes the next changed document into dec.new, and moves w beyond
// the old ones that it replaces. It reports whether the delta made sense.
func (dec *recordDecoder) document(w *rewriter) bool {
	old, d, stamps := &dec.old, &dec.new, &dec.in.Cols[recordStamps]
	flags := dec.in.Cols[recordFlags].Uvarint()
	stamp := dec.primer.Number - flags>>docFlagBits
	if flags&docPlaced != 0 {
		if !dec.name() {
			return false
		}
		old.reset(dec.key)
		if w.seek(dec.key) && w.rec.key == dec.key {
			w.take(old)
		}
		old.placed = stamp - stamps.Uvarint()
	} else if !w.take(old) {
		return false
	}
	*d = document{
		key: old.key, unsettled: flags&docUnsettled != 0, stamp: stamp, placed: old.placed, shaped: old.shaped,
		entries: d.entries[:0], ages: d.ages[:0], long: old.long, valueHash: old.valueHash, longEnds: old.longEnds,
	}
	dec.made = dec.made[:0]
	fields := old.entries
	if flags&docShaped != 0 {
		d.shaped = stamp - stamps.Uvarint()
		fields = dec.fieldNames()
	}
	d.entries, d.ages = slices.Grow(d.entries, len(fields)), slices.Grow(d.ages, len(fields))

	var mask byte
	var start, end int // of the old field
	for n, i := 0, 0; i < len(fields); n++ {
		start, end = old.findField(end, &fields[i])
		if n%8 == 0 {
			mask = dec.in.Cols[recordMasks].Byte()
		}
		if mask&(1<<(n%8)) == 0 {
			d.entries = append(d.entries, old.entries[start:end]...)
			d.ages = append(d.ages, old.ages[start:end]...)
		} else if !dec.field(&fields[i], start, end) {
			return false
		}
		i = fieldEnd(fields, i)
	}
	return w.err == nil
}

func (dec *recordDecoder) name() bool {
	names := &dec.in.Cols[recordNames]
	shared := readSize(names)
	if shared > len(dec.key) {
		return false
	}
	dec.key = dec.key[:shared] + names.Text()
	return true
}

func (dec *recordDecoder) fieldNames() []crdt.Entry {
	names := &dec.in.Cols[recordNames]
	dec.fields = dec.fields[:0]
	var incarnation clock.Dot
	for code := names.Byte(); code != noMoreFields && len(dec.fields) < dec.entriesLeft; code = names.Byte() {
		if code == otherIncarnation {
			incarnation = clock.ReadDot(&dec.in.Cols[recordExtras])
		}
		dec.fields = append(dec.fields, crdt.Entry{Incarnation: incarnation, Path: crdt.Path(names.Text())})
	}
	return dec.fields
}

// field decodes a changed field, whose old entries are those from start to end.
func (dec *recordDecoder) field(field *crdt.Entry, start, end int) bool {
	d, extras := &dec.new, &dec.in.Cols[recordExtras]
	stamp := d.stamp - dec.in.Cols[recordStamps].Uvarint()
	for head := byte(entryNotLast); head&entryNotLast != 0; {
		head = dec.in.Cols[recordHeads].Byte()
		d.entries = append(d.entries, crdt.Entry{Incarnation: field.Incarnation, Path: field.Path})
		e, a := &d.entries[len(d.entries)-1], age{field: stamp}
		setHead(e, head)
		code := dec.in.Cols[recordAges].Uvarint()
		isTotal := code%valueCodes == valueShort && dec.dots.writers.sendsAsTotal(head)
		if head&entryTagged != 0 && !isTotal {
			e.Tag = extras.Uvarint()
		}
		if head&entryMarked != 0 {
			e.CausalContext = clock.ReadDots(extras)
		}
		switch a.value = stamp - code/valueCodes; {
		case isTotal:
			start := len(dec.made)
			dec.made = column.AppendBinary(dec.made, dec.in.Cols[recordTotals:], &dec.bits)
			e.Value = column.StringOf(dec.made[start:])
			e.Tag = dec.dots.writers.guessTag(head, dec.change(e, a.value), 0) + uint64(dec.in.Cols[recordTags].Varint())
		case code != valueHeld:
			e.Value = dec.value(code % valueCodes)
			dec.change(e, a.value)
		default:
			e.Writer = clock.WriterID(extras.Uint64())
			i, found := dec.old.findSlot(start, end, e)
			if !found {
				return false
			}
			held := &dec.old.entries[i]
			e.Seq, e.Time = held.Seq, held.Time
			e.Value, e.ValuePointer = held.Value, held.ValuePointer
			a.value = dec.old.ages[i].value
			start = i + 1 // so that one long value cannot be made into many
		}
		d.ages = append(d.ages, a)
		dec.entriesLeft--
		if dec.entriesLeft < 0 {
			return false
		}
	}
	return true
}

func (dec *recordDecoder) value(code uint64) string {
	switch code {
	case valueProse:
		return dec.in.Cols[recordProse].Text()
	case valueShort:
		start := len(dec.made)
		dec.made = dec.values.Append(dec.made, dec.in.Cols[recordValues:], &dec.bits)
		return column.StringOf(dec.made[start:])
	}
	return dec.in.Cols[recordExtras].Text()
}

func (dec *recordDecoder) change(e *crdt.Entry, stamp uint64) column.Change {
	change := dec.dots.Get(&dec.in.Cols[recordWriters], dec.in.Cols[recordDots:], &dec.bits, stamp)
	e.Seq, e.Time = change.Seq, change.Time
	if change.Writer > 0 {
		e.Writer = dec.primer.Writers[change.Writer-1]
	}
	return change
}
