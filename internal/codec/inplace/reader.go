package inplace

import (
	"slices"
	"sort"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Source has the bytes of a packed run.
type Source interface {
	// Bytes returns those from one offset to at least another. They last until the next call.
	Bytes(from, to int) ([]byte, error)
}

// Packed is a [Source] in memory.
type Packed []byte

// Bytes implements [Source].
func (p Packed) Bytes(from, _ int) ([]byte, error) { return p[from:], nil }

// Decoder is what the readers of one goroutine share. The values and causal contexts that
// it gives are for keeps, but each keeps alive a few kilobytes of its neighbours'.
type Decoder struct {
	// Writers is the epoch's list.
	Writers []clock.WriterID

	text    []byte
	dots    []clock.Dot
	passed  [2]crdt.Entry
	unkept  []clock.Dot
	spelled int // bytes of the rows that it has passed, roughly
	rows    int
}

// Reader reads the keys of one run, and is quickest if their places rise.
type Reader struct {
	run   *Run
	in    bitReader
	trail trail
	// timedBy is the change whose guessed time must be added to the trail's, or zero. Rows that are passed over need no guess.
	timedBy clock.Seq
	group   int
	places  [groupKeys]uint32
	// next is the first of the group's keys that has not been read.
	next, keys int
}

// Reader returns one that is before the first key.
func (u *Run) Reader() Reader { return Reader{run: u, group: -1} }

// Append adds the entries of the key at a place, if the run has any, in slot order.
func (r *Reader) Append(entries []crdt.Entry, place int, from Source, d *Decoder) ([]crdt.Entry, error) {
	groups := r.run.groups
	if place < 0 || place >= r.run.End() {
		return entries, nil
	}
	if r.next == r.keys || place < int(r.places[r.next]) || place >= int(groups[r.group+1].floor) {
		group := r.group + 1
		if group+1 == len(groups) || place < int(groups[group].floor) || place >= int(groups[group+1].floor) {
			group = sort.Search(len(groups), func(i int) bool { return int(groups[i].floor) > place }) - 1
		}
		if err := r.open(group, from); err != nil {
			return entries, err
		}
	}
	ok := len(d.Writers) == r.run.epochWriters
	for ok && int(r.places[r.next]) < place {
		_, ok = r.readKey(nil, false, d)
	}
	if ok && int(r.places[r.next]) == place {
		entries, ok = r.readKey(entries, true, d)
	}
	if !ok {
		r.next = r.keys
		return entries, errMalformed
	}
	return entries, nil
}

func (r *Reader) open(group int, from Source) error {
	u := r.run
	r.next, r.keys, r.timedBy = 0, 0, 0
	bytes, err := from.Bytes(int(u.groups[group].offset), int(u.groups[group+1].offset))
	if err == nil {
		r.in, r.trail, r.group = bitReader{in: bytes}, trail{seq: u.To}, group
		r.keys = len(u.readPlaces(&r.in, group, r.places[:0]))
	}
	return err
}

// Size is that of a run's rows.
type Size struct {
	Rows  int
	Bytes int // once they are spelt out, roughly
}

// Check reads every row, without spelling it out. If it passes, no later read of these bytes
// can fail, and all keep the invariants of [crdt.Span] and [crdt.Doc]. It gives up at about maxBytes of rows.
func (u *Run) Check(packed []byte, writers []clock.WriterID, maxBytes int) (Size, error) {
	r, d := u.Reader(), Decoder{Writers: writers}
	source := Source(Packed(packed))
	ok := len(writers) == u.epochWriters
	for i := 0; ok && i+1 < len(u.groups); i++ {
		for ok = r.open(i, source) == nil; ok && r.next < r.keys; {
			_, ok = r.readKey(nil, false, &d)
		}
		ok = ok && d.spelled <= maxBytes && max(1, (r.in.at+7)/8) == uint(u.groups[i+1].offset-u.groups[i].offset)
	}
	if !ok {
		return Size{}, errMalformed
	}
	return Size{d.rows, d.spelled}, nil
}

// What a row and a dot take when spelt out, beside a path and a value.
const rowBytes, dotBytes = 56, 11

// readKey reads the rows of the next key, and adds them to entries if they are to be kept.
func (r *Reader) readKey(entries []crdt.Entry, keep bool, d *Decoder) (_ []crdt.Entry, ok bool) {
	u, in, t := r.run, &r.in, &r.trail
	r.next++
	formCode := &u.codes[codeFirst+t.busy]
	var before *crdt.Entry
	for i := range maxKeyRows {
		e := &d.passed[i&1]
		if keep {
			entries = append(entries, crdt.Entry{Writer: u.Writer})
			e = &entries[len(entries)-1]
		}
		symbol := in.symbol(formCode)
		f := &u.forms[symbol/4]
		field, codes := &u.fields[f.field], (*[fieldCodes]code)(u.codes[codeFields+fieldCodes*int(f.field):])
		formCode, t.busy = &codes[fieldNext], symbol>>1&1
		e.Path, e.Kind, e.Tag, e.Incarnation = field.path, field.kind, f.tag, u.usual
		if ok = true; f.incarnation == givenIncarnation {
			e.Incarnation, ok = r.readDot(asIncarnation, d)
		} else if f.incarnation == sameIncarnation && i > 0 {
			e.Incarnation = before.Incarnation
		}

		v, fromEnd := in.number(&u.codes[codeSeq+2*index(i == 0)+t.busy])
		if e.Seq = t.seq + clock.Seq(unzigzag(v)); fromEnd {
			e.Seq = u.To - clock.Seq(v)
		}
		if !ok || e.Seq <= u.From || e.Seq > u.To {
			return entries, false
		}
		if i == 0 || e.Seq != t.seq {
			if v, same := in.number(&u.codes[codeTime]); !same {
				r.timedBy, t.time = e.Seq, unzigzag(v)
			}
		}
		if t.seq, e.Time = e.Seq, t.time; keep && r.timedBy != 0 {
			e.Time += u.pace.guess(r.timedBy)
		}
		if f.ownTag {
			v, _ := in.number(&u.codes[codeTag])
			e.Tag = uint64(e.Seq) - v
		}

		if ok = r.readValue(e, field, codes, keep, d); ok && (f.dots > 0 || f.namesIncarnation && keep) {
			ok = r.readContext(e, f, keep, d)
		}
		d.rows, d.spelled = d.rows+1, d.spelled+rowBytes+len(e.Path)
		if ok = ok && (i == 0 || crdt.CompareSlot(before, e) < 0); !ok || symbol&1 == 1 {
			return entries, ok
		}
		before = e
	}
	return entries, false
}

func (r *Reader) readDot(role int, d *Decoder) (dot clock.Dot, ok bool) {
	u := r.run
	symbol := r.in.symbol(&u.codes[codeWriter+role])
	if symbol == byPlace {
		r.trail.place = int(r.in.bits(u.writerBits()))
	}
	number := symbol - firstListed
	if number >= 0 {
		dot.Writer = u.writers[number]
	} else if place := r.trail.place; place < len(d.Writers) {
		dot.Writer, number = d.Writers[place], len(u.writers)+place
	} else {
		return dot, false
	}
	v, whole := r.in.number(&u.codes[codeDotSeq+role])
	if dot.Seq = clock.Seq(v); !whole {
		dot.Seq = u.namedAt.guess(&r.trail, role, number) + clock.Seq(unzigzag(v))
	}
	r.trail.dotSeqs[role] = dot.Seq
	return dot, true
}

func (r *Reader) readValue(e *crdt.Entry, f *field, codes *[fieldCodes]code, keep bool, d *Decoder) (ok bool) {
	const longest = maxValueBytes + 20*maxNumbers
	if keep && cap(d.text)-len(d.text) < longest {
		d.text = make([]byte, 0, min(2*cap(d.text)+2*longest, 4096))
	}
	in, text := &r.in, d.text
	switch symbol := in.symbol(&codes[fieldShape]); symbol {
	case speltValue:
		length, _ := in.number(&codes[fieldLength])
		if length > maxValueBytes {
			return false
		}
		for range length {
			if b := in.symbol(&codes[fieldByte]); keep {
				text = append(text, byte(b))
			}
		}
		d.spelled += int(length)
	case shardValue:
		count, _ := in.number(&codes[fieldNumber+r.trail.busy])
		if surplus, _ := in.number(&codes[fieldNumber+2]); keep {
			text = crdt.AppendShard(text, count, int64(count)+unzigzag(surplus))
		}
	default:
		s := &f.shapes[symbol-firstShape]
		if d.spelled += len(s.tail); len(s.holes) == 0 {
			e.Value = s.tail
			return true
		}
		for i := range s.holes {
			if v, _ := in.number(&codes[fieldNumber+i]); keep {
				text = s.holes[i].fill(text, v)
			}
			d.spelled += len(s.holes[i].before)
		}
		if keep {
			text = append(text, s.tail...)
		}
	}
	if keep {
		e.Value, d.text = stringOf(text[len(d.text):]), text
	}
	return true
}

func (r *Reader) readContext(e *crdt.Entry, f *form, keep bool, d *Decoder) (ok bool) {
	n := int(f.dots)
	if n == manyDots {
		more, _ := r.in.number(&r.run.codes[codeDots])
		if more > maxDots {
			return false
		}
		n += int(more)
	}
	dots, due := d.unkept[:0], f.namesIncarnation
	for range n {
		dot, ok := r.readDot(inContext, d)
		if due && e.Incarnation.Writer <= dot.Writer {
			dots, due = append(dots, e.Incarnation), false
		}
		if !ok || len(dots) > 0 && dots[len(dots)-1].Writer >= dot.Writer {
			return false
		}
		dots = append(dots, dot)
	}
	if due {
		dots = append(dots, e.Incarnation)
	}
	d.unkept, d.spelled = dots, d.spelled+dotBytes*len(dots)
	if keep {
		if cap(d.dots)-len(d.dots) < len(dots) {
			d.dots = make([]clock.Dot, 0, len(dots)+min(2*cap(d.dots), 256))
		}
		d.dots = append(d.dots, dots...)
		e.CausalContext = slices.Clip(d.dots[len(d.dots)-len(dots):])
	}
	return true
}
