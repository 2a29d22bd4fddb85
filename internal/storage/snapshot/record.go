package snapshot

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// record is one document as it lies in a hot part. It refers to nothing else
// there, so a document that has not changed is copied without being decoded.
type record struct {
	key       string
	stamp     uint64 // the last epoch that wrote it
	unsettled bool
	long      extent // all of its long values
	valueHash extent // their hash, if it has any
	body      string
	raw       string // the whole record
}

// read takes the next record from a hot part. Of the two extents it sets only
// the size of long.
func (rec *record) read(r *wire.Reader) {
	all := r.Rest()
	rec.key = r.Text()
	flagged := r.Uvarint()
	rec.stamp, rec.unsettled = flagged>>1, flagged&1 != 0
	rec.long.size, rec.body = uint32(readSize(r)), r.Text()
	rec.raw = all[:len(all)-r.Len()]
}

func (rec *record) appendHead(b []byte) []byte {
	flagged := rec.stamp << 1
	if rec.unsettled {
		flagged |= 1
	}
	return wire.AppendUvarint(wire.AppendUvarint(wire.AppendString(b, rec.key), flagged), uint64(rec.long.size))
}

// document is a decoded record, usually with its cells. Its stamps are epoch numbers. They take the
// place of tombstones: see [recordEncoder.encode] for what each allows.
type document struct {
	key             string
	unsettled       bool
	stamp           uint64    // the last epoch that wrote the record
	placed          uint64    // ... that created the key, or removed the one before it
	shaped          uint64    // ... that added or removed a field
	incarnation     clock.Dot // the one that its cells belong to; set by applyCells
	entries         []crdt.Entry
	ages            []age    // one for each entry
	long, valueHash extent   // as in the record
	longEnds        []uint32 // where in long each value ends; an entry's ValuePointer is a position here, counting from 1
}

// longValue is where one of the long values lies.
func (d *document) longValue(n uint32) extent {
	var start uint32
	if n > 1 {
		start = d.longEnds[n-2]
	}
	return extent{d.long.part, d.long.from + start, d.longEnds[n-1] - start}
}

// age holds an entry's stamps. A field is all entries of one incarnation and path.
type age struct {
	field uint64 // the last epoch that changed any entry in the field
	value uint64 // the last epoch that changed this entry, other than its causal context
}

func (d *document) reset(key string) {
	*d = document{key: key, entries: d.entries[:0], ages: d.ages[:0], longEnds: d.longEnds[:0]}
}

// fieldEnd is the index just past the field that starts at entry i.
func fieldEnd(entries []crdt.Entry, i int) int {
	first := &entries[i]
	for i++; i < len(entries) && isInField(&entries[i], first); i++ {
	}
	return i
}

func isInField(e, other *crdt.Entry) bool {
	return e.Path == other.Path && e.Incarnation == other.Incarnation
}

// An entry starts with a varint of its kind and these flags. The first three
// fit in one byte with it, and are all that most entries need.
const (
	kindMask = 0x0f

	nextPath       = 1 << (iota + 3) // the path follows, in the manifest's list, the last that was taken from there
	isLong                           // the value is in the cold part
	isLater                          // the dot, time or stamps are not those of the incarnation's first entry
	hasIncarnation                   // an incarnation starts here
	hasWriter                        // with isLater: the writer is not the incarnation's
	isOlder                          // with isLater: the value is older than the field
	hasTag
	hasContext
	isGuarded
	otherPath // the path is neither that nor the previous entry's
)

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

// origin is what the entries of an incarnation are coded against. Most fields were
// written by the change that created the document, and then cost one byte
// beyond their path and value.
type origin struct {
	incarnation clock.Dot
	time        int64
	stamp       uint64
}

// bodyBytes is about the size of the document's record. A buffer that grew to that by
// steps would need over twice as much.
func (d *document) bodyBytes(layout *Layout) (n int) {
	const headBytes = 24
	for i := range d.entries {
		e := &d.entries[i]
		n += headBytes + len(e.Path)
		if !layout.isLong(e) {
			n += len(e.Value)
		}
	}
	return n
}

// appendBody encodes the document. It also returns the size of its long values,
// and whether they are just those of d.long.
func (d *document) appendBody(b []byte, layout *Layout, list *pathList) (_ []byte, longBytes uint32, sameLong bool) {
	sameLong = true
	var pointers uint32
	b = slices.Grow(b, d.bodyBytes(layout))
	b = wire.AppendUvarint(wire.AppendUvarint(b, d.placed), d.shaped)
	var o origin
	var path crdt.Path
	var fields, lastListed int
	for i := range d.entries {
		e, a := &d.entries[i], d.ages[i]
		head, listed := uint64(e.Kind), 0
		if fields < listedFields && list.isNext(e.Path, lastListed, d.stamp) {
			head |= nextPath
			path = e.Path
			fields++
			lastListed++
		} else if e.Path != path {
			path = e.Path
			fields++
			if fields <= listedFields && path != "" {
				listed = list.position(path, d.stamp)
			}
			if listed == lastListed+1 { // it has only now been listed
				head |= nextPath
			} else {
				head |= otherPath
			}
			lastListed = cmp.Or(listed, lastListed)
		}
		if e.ValuePointer != 0 || layout.isLong(e) {
			head |= isLong
		}
		if i == 0 || e.Incarnation != o.incarnation {
			head, o = head|hasIncarnation, origin{e.Incarnation, e.Time, a.value}
		}
		if e.Dot() != o.incarnation || e.Time != o.time || a != (age{o.stamp, o.stamp}) {
			head |= isLater | flagIf(e.Writer != o.incarnation.Writer, hasWriter) | flagIf(a.value != a.field, isOlder)
		}
		head |= flagIf(e.Tag != 0, hasTag) | flagIf(len(e.CausalContext) > 0, hasContext) | flagIf(e.Guarded, isGuarded)

		b = wire.AppendUvarint(b, head)
		if head&hasIncarnation != 0 {
			b = wire.AppendUvarint(wire.AppendVarint(o.incarnation.Append(b), o.time), o.stamp)
		}
		if head&otherPath != 0 {
			b = wire.AppendUvarint(b, uint64(listed))
			if listed == 0 {
				b = wire.AppendString(b, string(path))
			}
		}
		if head&hasWriter != 0 {
			b = wire.AppendUint64(b, uint64(e.Writer))
		}
		if head&isLater != 0 {
			b = wire.AppendVarint(wire.AppendUvarint(wire.AppendUvarint(b, a.field), uint64(e.Seq)), e.Time-o.time)
		}
		if head&isOlder != 0 {
			b = wire.AppendUvarint(b, a.value)
		}
		if head&hasTag != 0 {
			b = wire.AppendUvarint(b, e.Tag)
		}
		if head&hasContext != 0 {
			b = clock.AppendDots(b, e.CausalContext)
		}
		if head&isLong == 0 {
			b = wire.AppendString(b, e.Value)
			continue
		}
		size := uint32(len(e.Value))
		if e.ValuePointer != 0 {
			size = d.longValue(e.ValuePointer).size
		}
		pointers++
		b = wire.AppendUvarint(b, uint64(size))
		longBytes += size
		sameLong = sameLong && e.ValuePointer == pointers
	}
	return b, longBytes, sameLong && int(pointers) == len(d.longEnds)
}

// decode is the inverse of appendBody. It reuses d's slices.
func (d *document) decode(rec *record, paths []crdt.Path) error {
	d.reset(rec.key)
	r := wire.NewReader(rec.body)
	d.stamp, d.unsettled = rec.stamp, rec.unsettled
	d.placed, d.shaped = r.Uvarint(), r.Uvarint()
	var o origin
	var path crdt.Path
	d.long, d.valueHash = rec.long, rec.valueHash
	var longEnd, lastListed int
	for r.Len() > 0 {
		head := r.Uvarint()
		if head&hasIncarnation != 0 {
			o = origin{clock.ReadDot(r), r.Varint(), r.Uvarint()}
		}
		if head&(nextPath|otherPath) != 0 {
			listed := lastListed + 1
			if head&otherPath != 0 {
				listed = readSize(r)
			}
			switch {
			case listed == 0:
				path = crdt.Path(r.Text())
			case listed <= len(paths) && paths[listed-1] != "":
				path, lastListed = paths[listed-1], listed
			default:
				r.Fail()
			}
		}
		d.entries = append(d.entries, crdt.Entry{})
		e, a := &d.entries[len(d.entries)-1], age{o.stamp, o.stamp}
		e.Incarnation, e.Path = o.incarnation, path
		e.Writer, e.Seq = o.incarnation.Writer, o.incarnation.Seq
		e.Time = o.time
		e.Kind, e.Guarded = crdt.Kind(head&kindMask), head&isGuarded != 0
		if head&hasWriter != 0 {
			e.Writer = clock.WriterID(r.Uint64())
		}
		if head&isLater != 0 {
			a.field = r.Uvarint()
			e.Seq, e.Time = clock.Seq(r.Uvarint()), o.time+r.Varint()
			a.value = a.field
		}
		if head&isOlder != 0 {
			a.value = r.Uvarint()
		}
		if head&hasTag != 0 {
			e.Tag = r.Uvarint()
		}
		if head&hasContext != 0 {
			e.CausalContext = clock.ReadDots(r)
		}
		if head&isLong == 0 {
			e.Value = r.Text()
		} else {
			longEnd += readSize(r)
			d.longEnds = append(d.longEnds, uint32(longEnd))
			e.ValuePointer = uint32(len(d.longEnds))
		}
		d.ages = append(d.ages, a)
		if !e.WellFormed() {
			r.Fail()
		}
	}
	if longEnd != int(rec.long.size) {
		r.Fail()
	}
	return r.Err()
}
