package snapshot

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// A delta carries the records that are newer than the receiver's epoch, in these columns.
const (
	recordBits   = iota // what no compressor would shrink
	recordNames         // keys, incarnations and paths
	recordProse         // the values that documents were created with, and long ones
	recordExtras        // whatever is rare, or is not JSON
	recordStamps
	recordSkips
	recordFlags
	recordMasks
	recordHeads
	recordAges
	recordWriters
	recordDots
	recordValues = recordDots + column.DotColumns
	// Format 8 has none of the rest, and sends all that among the extras.
	recordTags    = recordValues + column.ValueColumns
	recordTotals  = recordTags + 1
	recordColumns = recordTotals + column.ValueColumns
)

func recordMethod(col int) column.Method {
	switch col {
	case recordBits:
		return column.Plain
	case recordProse:
		return column.Text
	case recordNames, recordExtras, recordValues + column.SpeltColumn, recordTotals + column.SpeltColumn:
		return column.Dense
	}
	return column.Entropy
}

// Flags in recordFlags, beneath the age of the record's stamp.
const (
	docPlaced = 1 << iota
	docShaped
	docUnsettled
	docFlagBits = iota
)

// Codes in recordNames, before each path.
const (
	noMoreFields = iota
	sameIncarnation
	otherIncarnation
)

// Codes in recordAges, one for each entry.
const (
	valueHeld  = iota // the receiver has the entry, but for its causal context
	valueProse        // its value is in recordProse
	valueShort        // in recordValues; or if it is a running total, in recordTotals, with its tag in recordTags
	valueOther        // in recordExtras
	valueCodes        // this times the field's stamp less the value's is added
)

// maxShortBytes is the longest edited value that is coded by its shape.
const maxShortBytes = 40

// entryCostBytes is what coding one entry costs, in the pacer's terms.
const entryCostBytes = 32

// recordEncoder's memory serves one range after another.
type recordEncoder struct {
	*reader
	number, since uint64
	key           string // the last one sent
	cols          [recordColumns]column.Writer
	bits          column.BitWriter
	dots          primedDots
	values        column.ValueEncoder
	doc           document
	metBulk       bool // see [crdt.Bulky]
}

// encode describes a range's records to someone who holds the ancestor numbered
// since. The snapshot has forgotten what was removed, but a stamp that is no
// later than since proves that the receiver has the same thing, in its record or
// in its cells:
//
//   - a record's stamp: all of it. It is only counted.
//   - placed: the key, with no other key between it and its predecessor here.
//     So the document is the receiver's next one, and needs no name. Otherwise
//     the key is sent, and the receiver drops whatever it has before that.
//   - shaped: the list of fields, so a bit each can say which have changed.
//     Otherwise the list is sent, and the receiver drops any others.
//   - a field's stamp: all of its entries. Otherwise they are listed.
//   - a value's stamp: that entry, so only its slot and causal contexts are sent.
func (enc *recordEncoder) encode(out []byte, r *reader, p *primer, rng int, blocks []block, since uint64) ([]byte, error) {
	enc.start(r, p, rng, since)
	s := scanner{reader: r, manifest: p.Manifest, blocks: blocks}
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
		} else if s.decodeRecord(&enc.doc) {
			enc.cols[recordSkips].Uvarint(skipped)
			skipped = 0
			if err := enc.document(&enc.doc); err != nil {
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
	enc.cols[recordBits].Bytes = enc.bits.Finish()
	return column.AppendAll(out, enc.cols[:], recordMethod, p.phrases), nil
}

func (enc *recordEncoder) start(r *reader, p *primer, rng int, since uint64) {
	enc.reader = r
	enc.number, enc.since = p.Number, since
	enc.key = p.after(rng)
	for i := range enc.cols {
		enc.cols[i].Bytes = enc.cols[i].Bytes[:0]
	}
	enc.bits.Reset()
	enc.dots.start(p, since)
	enc.values.Reset()
}

func (enc *recordEncoder) document(d *document) error {
	stamps, masks := &enc.cols[recordStamps], &enc.cols[recordMasks]
	flags := flagIf(d.placed > enc.since, docPlaced) | flagIf(d.shaped > enc.since, docShaped) | flagIf(d.unsettled, docUnsettled)
	enc.cols[recordFlags].Uvarint(flags | (enc.number-d.stamp)<<docFlagBits)
	if flags&docPlaced != 0 {
		stamps.Uvarint(d.stamp - d.placed)
		enc.name(d.key)
	}
	if flags&docShaped != 0 {
		stamps.Uvarint(d.stamp - d.shaped)
		enc.fieldNames(d)
	}
	if prose := &enc.cols[recordProse]; d.long.size > crdt.BulkyBytes || crdt.Bulky(d.entries) {
		enc.metBulk = true
		prose.Bytes = slices.Grow(prose.Bytes, int(d.long.size)+binary.MaxVarintLen32*len(d.longEnds))
		defer enc.shed()
	}

	for n, start := 0, 0; start < len(d.entries); n++ {
		end := fieldEnd(d.entries, start)
		if n%8 == 0 {
			masks.Byte(0)
		}
		if stamp := d.ages[start].field; stamp > enc.since {
			masks.Bytes[len(masks.Bytes)-1] |= 1 << (n % 8)
			stamps.Uvarint(d.stamp - stamp)
			for i := start; i < end; i++ {
				if err := enc.entry(d, i, i == end-1); err != nil {
					return err
				}
			}
		}
		start = end
	}
	return enc.pace.spend(len(d.entries) * entryCostBytes)
}

// name sends a key, as what it adds to a prefix of the last.
func (enc *recordEncoder) name(key string) {
	shared := 0
	for shared < min(len(key), len(enc.key)) && key[shared] == enc.key[shared] {
		shared++
	}
	enc.cols[recordNames].Uvarint(uint64(shared))
	enc.cols[recordNames].Text(key[shared:])
	enc.key = strings.Clone(key)
}

func (enc *recordEncoder) fieldNames(d *document) {
	names, extras := &enc.cols[recordNames], &enc.cols[recordExtras]
	var incarnation clock.Dot
	for i := 0; i < len(d.entries); i = fieldEnd(d.entries, i) {
		e := &d.entries[i]
		if e.Incarnation == incarnation {
			names.Byte(sameIncarnation)
		} else {
			names.Byte(otherIncarnation)
			incarnation = e.Incarnation
			extras.Bytes = incarnation.Append(extras.Bytes)
		}
		names.Text(string(e.Path))
	}
	names.Byte(noMoreFields)
}

// entry sends the ith entry of a document, whose field has changed.
func (enc *recordEncoder) entry(d *document, i int, last bool) error {
	e, a, extras := &d.entries[i], d.ages[i], &enc.cols[recordExtras]
	head := headOf(e, last)
	enc.cols[recordHeads].Byte(head)
	if enc.dots.writers.sendsAsTotal(head) && a.value > enc.since && e.ValuePointer == 0 {
		enc.cols[recordAges].Uvarint(valueShort + valueCodes*(a.field-a.value))
		column.PutBinary(enc.cols[recordTotals:], &enc.bits, e.Value)
		change := enc.change(e, a.value)
		enc.cols[recordTags].Varint(int64(e.Tag - enc.dots.writers.guessTag(head, change, 0)))
		return nil
	}
	if head&entryTagged != 0 {
		extras.Uvarint(e.Tag)
	}
	if head&entryMarked != 0 {
		extras.Bytes = clock.AppendDots(extras.Bytes, e.CausalContext)
	}
	if a.value <= enc.since {
		enc.cols[recordAges].Uvarint(valueHeld)
		extras.Bytes = wire.AppendUint64(extras.Bytes, uint64(e.Writer))
		return nil
	}

	value := e.Value
	if e.ValuePointer != 0 {
		var err error
		if value, err = enc.value(d.longValue(e.ValuePointer)); err != nil {
			return err
		}
	}
	var code uint64
	switch {
	case !isJSON(head) || isBlank(value):
		code = valueOther
		extras.Text(value)
	case e.Dot() == e.Incarnation || len(value) > maxShortBytes:
		code = valueProse
		enc.cols[recordProse].Text(value)
	default:
		code = valueShort
		enc.values.Put(enc.cols[recordValues:], &enc.bits, value)
	}
	enc.cols[recordAges].Uvarint(code + valueCodes*(a.field-a.value))
	enc.change(e, a.value)
	return nil
}

func (enc *recordEncoder) change(e *crdt.Entry, stamp uint64) column.Change {
	change := column.Change{Writer: enc.dots.writers.positions[e.Writer], Seq: e.Seq, Time: e.Time}
	enc.dots.Put(&enc.cols[recordWriters], enc.cols[recordDots:], &enc.bits, change, stamp)
	return change
}
