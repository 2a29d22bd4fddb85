package crdt

import (
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// RecordText is the value of a Record entry, in its three sections. The first two have all
// that varies from one transaction to the next. So an application's transactions have
// only a few forms between them, and a packed run need send each form just once.
type RecordText struct {
	// Dots is the changes that it builds on, and then any others that the form is told in terms of.
	Dots []clock.Dot
	Keys []string
	Form string
}

// Append adds the value to b, for a transaction whose first change is id.
func (t *RecordText) Append(b []byte, id clock.Dot) []byte {
	b = wire.AppendUvarint(b, uint64(len(t.Dots)))
	for _, d := range t.Dots {
		b = wire.AppendBool(b, d.Writer == id.Writer)
		if d.Writer == id.Writer {
			b = wire.AppendVarint(b, int64(id.Seq-d.Seq))
		} else {
			b = d.Append(b)
		}
	}
	b = wire.AppendUvarint(b, uint64(len(t.Keys)))
	for _, key := range t.Keys {
		b = wire.AppendString(b, key)
	}
	return append(b, t.Form...)
}

// Read is the inverse of Append. It reuses the lists, and the strings share the value's memory.
func (t *RecordText) Read(value string, id clock.Dot) error {
	r := wire.NewReader(value)
	t.Dots, t.Keys = t.Dots[:0], t.Keys[:0]
	for range r.Count(2) {
		if r.Bool() {
			t.Dots = append(t.Dots, clock.Dot{Writer: id.Writer, Seq: id.Seq - clock.Seq(r.Varint())})
		} else {
			t.Dots = append(t.Dots, clock.ReadDot(r))
		}
	}
	for range r.Count(1) {
		t.Keys = append(t.Keys, r.Text())
	}
	t.Form = r.Rest()
	return r.Err()
}

// A form names a change by a nearby one, and the distance from that. These are the nearby ones.
const (
	zeroDot      = iota // which has no distance
	ownFirstDot         // the transaction's first change
	firstListDot        // the first of the record's dots, and so on

	// nearSeqs is as far as the edits of one batch can lie apart.
	nearSeqs = 1000
)

// recordEncoder builds a record's text.
type recordEncoder struct {
	RecordText
	id   clock.Dot
	time int64
	form []byte
}

func (r *record) entry() Entry {
	x := recordEncoder{id: r.id, time: r.time}
	x.number(uint64(len(r.after)))
	for _, d := range r.after {
		x.Dots = append(x.Dots, d.Dot)
		var changes clock.Seq // of its transaction, up to this one
		if d.first != 0 {
			changes = d.Seq - d.first + 1
		}
		x.form = append(wire.AppendUvarint(x.form, uint64(changes)), byte(d.needs))
	}
	for i := range r.parts {
		x.part(&r.parts[i])
	}
	x.Form = string(x.form)
	value := string(x.Append(nil, r.id))
	return Entry{Incarnation: r.id, Kind: Record, Writer: r.id.Writer, Tag: uint64(r.id.Seq), Guarded: true, Seq: r.last, Time: r.time, Value: value}
}

func (x *recordEncoder) number(n uint64) { x.form = wire.AppendUvarint(x.form, n) }
func (x *recordEncoder) text(s string)   { x.form = wire.AppendString(x.form, s) }

func (x *recordEncoder) part(p *part) {
	x.Keys = append(x.Keys, p.key)
	x.number(uint64(p.flags))
	if p.is(listsEdited) {
		x.dots(p.edited)
	}
	if p.is(hasLifespan) {
		x.lifespan(&p.lifespan)
	}
	if p.is(addsToSeries) {
		x.series(p.series)
	}
	if p.is(keepsDeadline) {
		x.dot(p.deadlineSetBy)
	}
	x.number(uint64(len(p.paths)))
	if len(p.paths) == 0 && p.flags&^(listsEdited|hasLifespan|addsToSeries|keepsDeadline) == 0 {
		return
	}
	for _, path := range p.paths {
		x.text(string(path))
	}
	x.dots(p.follows)
	x.dots(p.incarnations)
	x.dots(p.dead)
	if p.is(repeatsEnds) {
		x.repeatedEnds(p.deleted)
	}
	x.dot(p.incarnation)
	if p.is(everReleased) {
		x.dot(clock.Dot{Writer: x.id.Writer, Seq: p.retaken})
	}
	if p.is(doubts) {
		x.dots(p.doubtful)
	}
	if p.is(hasLapses) {
		x.lapses(p.lapses)
	}
	if p.is(endsRetries) {
		x.dots(p.ending)
		x.dots(p.ended)
	}
	if p.is(listsHarmless) {
		x.dots(p.harmless.saw)
		x.dots(p.harmless.missed)
	}
	if p.is(hasCopied) {
		x.dots(p.copied.origins)
		x.form = appendCounts(x.form, p.copied.counts)
	}
	if p.is(cutsShort) {
		x.sealRounds(p.sealed)
	}
	if p.is(bars) {
		x.dots(p.barred)
	}
	if p.is(restsOnSeries) {
		x.sections(p.sections)
	}
	if p.is(settles) {
		x.dot(p.group)
		x.dot(p.oldest)
		x.number(uint64(p.settling))
	}
}

func (x *recordEncoder) lapses(lapses []lapse) {
	x.number(uint64(len(lapses)))
	for _, l := range lapses {
		x.dot(l.incarnation)
		x.dot(l.setBy)
		x.form = wire.AppendVarint(wire.AppendVarint(x.form, l.setAt), l.deadline-l.setAt)
	}
}

func (x *recordEncoder) repeatedEnds(ends []repeatedEnd) {
	x.number(uint64(len(ends)))
	for _, end := range ends {
		x.dot(end.incarnation)
		x.dots(end.saw)
	}
}

func (x *recordEncoder) sealRounds(rounds []sealRound) {
	x.number(uint64(len(rounds)))
	for _, s := range rounds {
		x.dot(s.incarnation)
		x.form = wire.AppendVarint(x.form, s.round)
	}
}

// lifespan gives its times by the record's own, so that renewals share a form.
func (x *recordEncoder) lifespan(l *lifespan) {
	x.dots(l.incarnations)
	x.dot(l.setBy.setBy)
	if l.expiry() != nil {
		x.dot(l.setBy.incarnation)
		x.form = wire.AppendBool(wire.AppendVarint(x.form, l.setBy.setAt-x.time), l.setBy.deadline != 0)
	}
	if l.setBy.deadline != 0 {
		x.form = wire.AppendVarint(x.form, l.setBy.deadline-l.setBy.setAt)
	}
	if x.form = wire.AppendBool(x.form, l.exclusive); !l.exclusive {
		x.dots(l.gone.saw)
		x.dots(l.gone.missed)
	}
}

func (x *recordEncoder) dots(dots []clock.Dot) {
	x.number(uint64(len(dots)))
	for _, d := range dots {
		x.dot(d)
	}
}

func (x *recordEncoder) dot(d clock.Dot) {
	if d == (clock.Dot{}) {
		x.number(zeroDot)
		return
	}
	nearest, distance := firstListDot+len(x.Dots), int64(nearSeqs)
	consider := func(place int, other clock.Dot) {
		if n := int64(d.Seq - other.Seq); other.Writer == d.Writer && -nearSeqs < n && max(n, -n) < max(distance, -distance) {
			nearest, distance = place, n
		}
	}
	consider(ownFirstDot, x.id)
	for i, other := range x.Dots {
		consider(firstListDot+i, other)
	}
	if distance == nearSeqs {
		x.Dots, distance = append(x.Dots, d), 0
	}
	x.number(uint64(nearest))
	x.form = wire.AppendVarint(x.form, distance)
}

// recordOf decodes a Record entry. Its strings share the entry's memory.
func recordOf(e *Entry) (record, error) {
	rec, err := new(recordDecoder).decode(e)
	return *rec, err
}

// recordDecoder keeps its memory from one record to the next, since a replay decodes millions.
type recordDecoder struct {
	record
	text  RecordText
	form  wire.Reader
	dots  []clock.Dot
	paths []Path
}

// decode returns a record that is valid until the next call. After an error it has no parts.
func (d *recordDecoder) decode(e *Entry) (*record, error) {
	d.begin(e.Value, e.txn())
	d.last, d.time = e.Seq, e.Time
	for range d.text.Keys {
		d.readPart()
	}
	if err := d.form.Done(); err != nil {
		d.after, d.parts = nil, nil
		return &d.record, fmt.Errorf("transaction %s: %w", d.id, err)
	}
	return &d.record, nil
}

// begin starts on a record, and reads its dependencies.
func (d *recordDecoder) begin(value string, id clock.Dot) {
	d.id = id
	d.after, d.parts, d.dots, d.paths = d.after[:0], d.parts[:0], d.dots[:0], d.paths[:0]
	err := d.text.Read(value, id)
	d.form = *wire.NewReader(d.text.Form)
	count := d.form.Count(2)
	if err != nil || count > len(d.text.Dots) {
		d.form.Fail()
		return
	}
	for _, dot := range d.text.Dots[:count] {
		after := dependency{Dot: dot}
		if changes := clock.Seq(d.form.Uvarint()); changes != 0 {
			after.first = dot.Seq - changes + 1
		}
		after.needs = need(d.form.Byte())
		d.after = append(d.after, after)
	}
}

// readPart adds the next part to the record.
func (d *recordDecoder) readPart() *part {
	r := &d.form
	d.parts = append(d.parts, part{key: d.text.Keys[len(d.parts)]})
	p := &d.parts[len(d.parts)-1]
	p.flags = partFlags(r.Uvarint())
	if p.is(listsEdited) {
		p.edited = d.readDots()
	}
	if p.is(hasLifespan) {
		p.lifespan = d.readLifespan()
	}
	if p.is(addsToSeries) {
		p.series = d.readSeries()
	}
	if p.is(keepsDeadline) {
		p.deadlineSetBy = d.readDot()
	}
	first := len(d.paths)
	for range r.Count(1) {
		d.paths = append(d.paths, Path(r.Text()))
	}
	p.paths = slices.Clip(d.paths[first:])
	if len(p.paths) == 0 && p.flags&^(listsEdited|hasLifespan|addsToSeries|keepsDeadline) == 0 {
		return p
	}
	p.follows = d.readDots()
	p.incarnations = d.readDots()
	p.dead = d.readDots()
	if p.is(repeatsEnds) {
		p.deleted = d.readRepeatedEnds()
	}
	p.incarnation = d.readDot()
	if p.is(everReleased) {
		p.retaken = d.readDot().Seq
	}
	if p.is(doubts) {
		p.doubtful = d.readDots()
	}
	if p.is(hasLapses) {
		p.lapses = d.readLapses()
	}
	if p.is(endsRetries) {
		p.ending, p.ended = d.readDots(), d.readDots()
	}
	if p.is(listsHarmless) {
		p.harmless = witness{d.readDots(), d.readDots()}
	}
	if p.is(hasCopied) {
		p.copied = provenance{d.readDots(), readCounts(r)}
	}
	if p.is(cutsShort) {
		p.sealed = d.readSealRounds()
	}
	if p.is(bars) {
		p.barred = d.readDots()
	}
	if p.is(restsOnSeries) {
		p.sections = d.readSections()
	}
	if p.is(settles) {
		p.group = d.readDot()
		p.oldest = d.readDot()
		p.settling = settleFlags(r.Uvarint())
	}
	if p.is(editsNew|defends) && len(p.incarnations) == 0 {
		r.Fail()
	}
	return p
}

func (d *recordDecoder) readLapses() (lapses []lapse) {
	for range d.form.Count(4) {
		l := lapse{incarnation: d.readDot(), setBy: d.readDot(), setAt: d.form.Varint()}
		l.deadline = l.setAt + d.form.Varint()
		lapses = append(lapses, l)
	}
	return lapses
}

func (d *recordDecoder) readRepeatedEnds() (ends []repeatedEnd) {
	for range d.form.Count(2) {
		ends = append(ends, repeatedEnd{d.readDot(), d.readDots()})
	}
	return ends
}

func (d *recordDecoder) readSealRounds() (rounds []sealRound) {
	for range d.form.Count(2) {
		rounds = append(rounds, sealRound{d.readDot(), d.form.Varint()})
	}
	return rounds
}

func (d *recordDecoder) readLifespan() (l lifespan) {
	if l.incarnations = d.readDots(); len(l.incarnations) == 0 {
		d.form.Fail()
	}
	if l.setBy.setBy = d.readDot(); l.expiry() != nil {
		l.setBy.incarnation, l.setBy.setAt = d.readDot(), d.time+d.form.Varint()
		if d.form.Bool() {
			l.setBy.deadline = l.setBy.setAt + d.form.Varint()
		}
	}
	if l.exclusive = d.form.Bool(); !l.exclusive {
		l.gone = witness{d.readDots(), d.readDots()}
	}
	return l
}

func (d *recordDecoder) readDots() []clock.Dot {
	first := len(d.dots)
	for range d.form.Count(1) {
		d.dots = append(d.dots, d.readDot())
	}
	return slices.Clip(d.dots[first:])
}

func (d *recordDecoder) readDot() clock.Dot {
	near := d.id
	switch place := d.form.Uvarint(); {
	case place == zeroDot:
		return clock.Dot{}
	case place == ownFirstDot:
	case place-firstListDot < uint64(len(d.text.Dots)):
		near = d.text.Dots[place-firstListDot]
	default:
		d.form.Fail()
	}
	near.Seq += clock.Seq(d.form.Varint())
	return near
}
