package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A claim on a counter falls with any batch whose increments it saw. It names those of a series (see counter_series.go) by two
// bounds. Each batch's record says which series it adds to, so the replay can spell out the dependencies for itself.

// section is the transactions that add to one writer's series in a field, between two bounds.
type section struct {
	fieldID
	last   clock.Dot
	after  clock.Seq
	missed []clock.Dot // those that did not count for the claim. In order
}

func (s *section) has(txn clock.Dot) bool {
	_, missed := slices.BinarySearchFunc(s.missed, txn, clock.Dot.Compare)
	return txn.Writer == s.last.Writer && s.after < txn.Seq && txn.Seq <= s.last.Seq && !missed
}

type sections []section

// has reports whether one of those on a total's field has its transaction.
func (all sections) has(total *Entry) bool {
	return inSeries(total) && slices.ContainsFunc(all, func(s section) bool { return s.has(total.txn()) })
}

// noteSeries is for an edit that has marked a total.
func (ed *editor) noteSeries(field fieldID) {
	if d := ed.draft; ed.change.claims {
		d.flags, d.series = d.flags|addsToSeries, append(d.series, field)
	}
}

// restOnSeries makes a claim rest on the series in the field from lo to hi, as far as neither an epoch nor
// the claim that it follows speaks for them. It must also depend on each writer's last batch, so that all have arrived.
func (ed *editor) restOnSeries(before witness, lo, hi int) (all sections) {
	var s section
	counting := map[clock.WriterID]uint64{}
	for i := lo; i < hi; i++ {
		e := &ed.entries[i]
		if !inSeries(e) || !ed.status[i].mayFall || ed.change.rec.owns(e.Dot()) {
			continue
		}
		if e.Writer != s.last.Writer {
			s = section{fieldID: fieldID{e.Incarnation, e.Path}}
			if at, found := findDot(before.saw, e.Writer); found {
				s.after = before.saw[at].Seq
			}
		}
		s.last = e.txn()
		switch {
		case s.last.Seq <= s.after:
		case ed.outlook.Committed(s.last):
			s.after = s.last.Seq
		case !ed.isLive(i):
			s.missed = append(s.missed, s.last)
		case ed.mayLeaveTheTotal(i):
			if last := len(all) - 1; last >= 0 && all[last].last.Writer == e.Writer {
				all = all[:last]
			}
			all, counting[e.Writer] = append(all, s), counting[e.Writer]+total(e).count
		}
	}
	all = slices.DeleteFunc(all, func(s section) bool { return uint64(len(s.missed)) > counting[s.last.Writer] }) // the others are fewer to name
	if d := ed.draft; len(all) > 0 {
		d.flags, d.sections = d.flags|restsOnSeries, append(d.sections, all...)
	}
	return all
}

func seriesItem(key string, field fieldID) string {
	return seriesList + string(lifeOf(key, field.incarnation)) + keyItem(string(field.path))
}

// noteAdder is for a record that has just been taken.
func (r *Replay) noteAdder(rec *record) {
	for i := range rec.parts {
		for _, field := range rec.parts[i].series {
			r.items.Set(seriesItem(rec.parts[i].key, field)+dotKey(rec.id), "")
		}
	}
}

// spelledOut returns a transaction's record, with a dependency added on each undecided batch in its sections.
func (r *Replay) spelledOut(t *txn) *record {
	rec := r.record(t, &r.inHand)
	r.given = 0
	for i := range rec.parts {
		for _, s := range rec.parts[i].sections {
			series := seriesItem(rec.parts[i].key, s.fieldID)
			rest, _, found := r.items.After(series, dotKey(clock.Dot{Writer: s.last.Writer, Seq: s.after}))
			for ; found && dotOfKey(rest).Compare(s.last) <= 0; rest, _, found = r.items.After(series, rest) {
				if batch := dotOfKey(rest); s.has(batch) {
					rec.after = append(rec.after, dependency{batch, batch.Seq, mustStand})
				}
			}
		}
	}
	return rec
}

// lostTotal is a total in a series, whose transaction has fallen for good.
type lostTotal struct {
	fieldID
	txn clock.Dot
}

// restsOnALostTotal reports whether an epoch has found that a batch in one of the part's sections fell.
func (p *part) restsOnALostTotal() bool {
	return slices.ContainsFunc(p.sections, func(s section) bool {
		return slices.ContainsFunc(p.base.lostTotals, func(lost lostTotal) bool { return lost.fieldID == s.fieldID && s.has(lost.txn) })
	})
}

func (x *recordEncoder) field(f fieldID) {
	x.dot(f.incarnation)
	x.text(string(f.path))
}

func (d *recordDecoder) readField() fieldID { return fieldID{d.readDot(), Path(d.form.Text())} }

func (x *recordEncoder) series(fields []fieldID) {
	x.number(uint64(len(fields)))
	for _, f := range fields {
		x.field(f)
	}
}

func (d *recordDecoder) readSeries() (fields []fieldID) {
	for range d.form.Count(2) {
		fields = append(fields, d.readField())
	}
	return fields
}

func (x *recordEncoder) sections(all sections) {
	x.number(uint64(len(all)))
	for _, s := range all {
		x.field(s.fieldID)
		x.dot(s.last)
		x.number(uint64(s.last.Seq - s.after))
		x.dots(s.missed)
	}
}

func (d *recordDecoder) readSections() (all sections) {
	for range d.form.Count(5) {
		s := section{fieldID: d.readField(), last: d.readDot()}
		s.after, s.missed = s.last.Seq-clock.Seq(d.form.Uvarint()), d.readDots()
		all = append(all, s)
	}
	return all
}
