package snapshot

import (
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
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
func encodeDelta(out []byte, r *reader, p *primer, rng int, blocks []block, since uint64) ([]byte, error) {
	enc := spareEncoders.Get().(*deltaEncoder)
	defer spareEncoders.Put(enc)
	enc.reader, enc.since, enc.key, enc.known = r, since, p.after(rng), [groups]map[shape]byte{}
	enc.start(p)
	for i, col := range enc.cols {
		enc.cols[i] = col[:0]
	}
	enc.bits = bitWriter{out: enc.cols[bitColumn]}
	s := scanner{reader: r, paths: p.Paths, blocks: blocks}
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
	enc.cols[bitColumn] = enc.bits.finish()
	return appendColumns(out, &enc.cols, p, r.pace)
}

// spareEncoders saves growing hundreds of slices afresh for each of a thousand ranges.
var spareEncoders = sync.Pool{New: func() any { return new(deltaEncoder) }}

type deltaEncoder struct {
	*reader
	dictionary
	since uint64
	key   string // the last one sent
	cols  [columns][]byte
	bits  bitWriter
	known [groups]map[shape]byte // each group's shapes, numbered from 1
}

func (enc *deltaEncoder) uvarint(col int, v uint64) {
	for ; v >= 0x80; v >>= 7 {
		enc.byte(col, byte(v)|0x80)
	}
	enc.byte(col, byte(v))
}

// byte appends in place, which unlike wire's helpers writes no pointer.
func (enc *deltaEncoder) byte(col int, b byte) {
	c := &enc.cols[col]
	*c = append(*c, b)
}

func (enc *deltaEncoder) document(d *document) error {
	flags := flagIf(d.placed > enc.since, docPlaced) | flagIf(d.shaped > enc.since, docShaped) | flagIf(d.unsettled, docUnsettled)
	enc.uvarint(docColumn, flags|(enc.primer.Number-d.stamp)<<3)
	if flags&docPlaced != 0 {
		shared := 0
		for shared < min(len(d.key), len(enc.key)) && d.key[shared] == enc.key[shared] {
			shared++
		}
		enc.uvarint(stampColumn, d.stamp-d.placed)
		enc.uvarint(nameColumn, uint64(shared))
		enc.cols[nameColumn], enc.key = wire.AppendString(enc.cols[nameColumn], d.key[shared:]), strings.Clone(d.key)
	}
	if flags&docShaped != 0 {
		enc.uvarint(stampColumn, d.stamp-d.shaped)
		enc.fieldNames(d)
	}

	masks := &enc.cols[maskColumn]
	for n, start, end := 0, 0, 0; start < len(d.entries); n, start = n+1, end {
		end = fieldEnd(d.entries, start)
		if n == 8 {
			masks = &enc.cols[laterMaskColumn]
		}
		if n%8 == 0 {
			*masks = append(*masks, 0)
		}
		if d.ages[start].field <= enc.since {
			continue
		}
		(*masks)[len(*masks)-1] |= 1 << (n % 8)
		first := &d.entries[start]
		f := enc.context(enc.group(first.Path, flags&docShaped != 0), first.Life.Writer, end-start)
		enc.uvarint(f.group+countColumn, uint64(end-start))
		enc.uvarint(stampColumn, d.stamp-d.ages[start].field)
		for i := start; i < end; i++ {
			if err := enc.entry(d, i, &f); err != nil {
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
