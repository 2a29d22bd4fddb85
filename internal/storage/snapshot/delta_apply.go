package snapshot

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// maxDeltaGrowth bounds a delta's columns, as a multiple of the range's own size.
const maxDeltaGrowth = 8

// apply is the inverse of encodeDelta. The rewriter's old blocks must
// cover the range's keys. The caller checks the range's hash; the checks here
// only keep a wrong delta from taking more memory or time than a right one.
func (dec *deltaDecoder) apply(in *wire.Reader, p *primer, rng int, since uint64, w *rewriter) ([]block, error) {
	want := p.Ranges[rng]
	room := want.HotBytes + want.ColdBytes
	if !dec.read(in, maxDeltaGrowth*room, p.phrases) {
		return nil, ErrMismatch
	}
	dec.start(p)
	dec.since, dec.key, dec.entriesLeft, dec.shapes = since, p.after(rng), want.HotBytes/2, [groups][]shape{}
	packed := &dec.cols[bitColumn]
	dec.bits = bitReader{in: bytesOf(packed.Fixed(packed.Len()))}
	w.seek(p.after(rng) + "\x00")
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
	if !ok || !dec.bits.done() {
		return nil, ErrMismatch
	}
	return w.out, nil
}

// deltaDecoder's memory serves one range after another.
type deltaDecoder struct {
	dictionary
	columnReader
	since       uint64
	key         string // the last one sent
	bits        bitReader
	entriesLeft int // no entry of the range takes less than two bytes
	old, new    document
	fields      []crdt.Entry // the new document's lives and paths
	shapes      [groups][]shape
	made        []byte // its values that were not sent as they are
}

// document decodes the next changed document into dec.new, and moves w beyond
// the old ones that it replaces. It reports whether the delta made sense.
func (dec *deltaDecoder) document(w *rewriter) bool {
	old, d, names, stamps := &dec.old, &dec.new, &dec.cols[nameColumn], &dec.cols[stampColumn]
	flags := dec.cols[docColumn].Uvarint()
	stamp := dec.primer.Number - flags>>3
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

	dec.made = dec.made[:0]
	list := old.entries
	if flags&docShaped != 0 {
		d.shaped = stamp - stamps.Uvarint()
		list = dec.fieldNames()
	}
	var mask byte
	for n, i, start, end := 0, 0, 0, 0; i < len(list); n++ {
		field := &list[i]
		if flags&docShaped != 0 {
			start, end = old.findField(end, field)
			i++
		} else {
			start, end = i, fieldEnd(list, i)
			i = end
		}
		if n == 0 {
			mask = dec.cols[maskColumn].Byte()
		} else if n%8 == 0 {
			mask = dec.cols[laterMaskColumn].Byte()
		}
		if mask&(1<<(n%8)) == 0 {
			d.entries, d.ages = append(d.entries, old.entries[start:end]...), append(d.ages, old.ages[start:end]...)
		} else if !dec.field(field, dec.group(field.Path, flags&docShaped != 0), start, end) {
			return false
		}
	}
	return true
}

func (dec *deltaDecoder) fieldNames() []crdt.Entry {
	names := &dec.cols[nameColumn]
	dec.fields = dec.fields[:0]
	var life clock.Dot
	for code := names.Uvarint(); code != noMoreFields && len(dec.fields) < dec.entriesLeft; code = names.Uvarint() {
		if code == otherLife {
			life = dec.plainDot(0)
		}
		dec.fields = append(dec.fields, crdt.Entry{Life: life, Path: crdt.Path(names.Text())})
	}
	return dec.fields
}
