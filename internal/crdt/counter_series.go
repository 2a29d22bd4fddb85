package crdt

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Each transaction's increments are a total of their own, since it may fall. After a day's outage a
// counter may have millions, and a set cannot list them. So once a writer has a few in one field, it
// marks the rest as a series. A sighting names a prefix of that: its last total, their amount, and the exceptions.
//
// The hard part is a set that arrives after an epoch has added some of them to the sum. Three things tell how much it saw:
//
//   - A series joins the sum in order, and the sum keeps its portion: how far it has come, and what that adds up to.
//   - A total that has fallen stays in the document for as long as the counter does.
//   - A prefix has the amount of all its totals, whatever their verdicts.
//
// So if the sum has not passed the prefix, the set saw the whole portion. If it has, the set saw the
// prefix's amount less what has fallen. Either way the exceptions are then taken off.

// seriesAfter is how many of a writer's increments in a field may await an epoch, before the next start a series. Only tests change it.
var seriesAfter uint64 = 8

// seriesID names one of a writer's series in a field. They are numbered from 1, and most writers need no other.
type seriesID struct {
	writer clock.WriterID
	number clock.Seq
}

func (id seriesID) compare(other seriesID) int {
	return cmp.Or(cmp.Compare(id.writer, other.writer), cmp.Compare(id.number, other.number))
}

// inSeries reports whether an entry is a total that belongs to one.
func inSeries(e *Entry) bool { return e.Kind == Shard && e.Writer != 0 && len(e.CausalContext) > 0 }

// seriesOf has the number zero for any other entry. The number lies in the causal context, for which such a Shard has no other use.
func seriesOf(e *Entry) seriesID {
	if !inSeries(e) {
		return seriesID{writer: e.Writer}
	}
	return seriesID{e.Writer, e.CausalContext[0].Seq}
}

// belongsInASeries reports whether a transaction's new total should be in a series.
func (ed *editor) belongsInASeries(shard *Entry) bool {
	if !ed.change.txn || ed.draft.is(settles) {
		return false
	}
	var undecided uint64
	end, _ := ed.slot(shard)
	for i := end - 1; i >= 0 && undecided < seriesAfter && sameSort(&ed.entries[i], shard); i-- {
		if e := &ed.entries[i]; e.Guarded && ed.inForce(i) && !ed.outlook.Committed(e.Dot()) {
			undecided += total(e).count
		}
	}
	return undecided >= seriesAfter || ed.by.SeriesAtOnce
}

// freeSeries is the first of a shard's writer in which no epoch has kept a total out of the sum. One that raced
// a deadline may stay out for weeks, and would hold up all that came after it.
func (ed *editor) freeSeries(shard *Entry) seriesID {
	heldUp := map[seriesID]bool{}
	lo, _ := ed.slot(&Entry{Incarnation: shard.Incarnation, Path: shard.Path, Kind: Shard, Writer: shard.Writer})
	for i := lo; i < len(ed.entries) && sameSort(&ed.entries[i], shard); i++ {
		if e := &ed.entries[i]; inSeries(e) && ed.status[i].verdict != Falls && ed.outlook.Committed(e.Dot()) {
			heldUp[seriesOf(e)] = true
		}
	}
	id := seriesID{shard.Writer, 1}
	for heldUp[id] {
		id.number++
	}
	return id
}

// portion is how far a sum has come in one series.
type portion struct {
	seriesID
	last clock.Seq
	amount
}

// portions has one for each series, in order. It is shared, and never changed.
type portions []portion

func (all portions) find(id seriesID) (i int, found bool) {
	return slices.BinarySearchFunc(all, id, portion.compare)
}

func (all portions) of(id seriesID) portion {
	if i, found := all.find(id); found {
		return all[i]
	}
	return portion{seriesID: id}
}

// with returns them as they are once some totals, given in order, have joined the sum.
func (all portions) with(joining []reading) portions {
	all = slices.Clone(all)
	for _, r := range joining {
		if r.series == 0 {
			continue
		}
		i, found := all.find(r.seriesID())
		if !found {
			all = slices.Insert(all, i, portion{})
		}
		all[i] = portion{r.seriesID(), r.Seq, all[i].plus(r.amount)}
	}
	return all
}

func (p portion) appendTo(b []byte) []byte {
	return p.append(wire.AppendUvarint(clock.Dot{Writer: p.writer, Seq: p.last}.Append(b), uint64(p.number)))
}

func readPortion(r *wire.Reader) portion {
	last := clock.ReadDot(r)
	return portion{seriesID{last.Writer, clock.Seq(r.Uvarint())}, last.Seq, readAmount(r)}
}

// sumValue is the Value of a counter's sum.
func sumValue(whole sighting) string {
	b := whole.sum.append(nil)
	for _, p := range whole.portions {
		b = p.appendTo(b)
	}
	return string(b)
}

// portionsText is the part of that which follows the amount.
func portionsText(sum *Entry) string {
	r := wire.NewReader(sum.Value)
	readAmount(r)
	return sum.Value[len(sum.Value)-r.Len():]
}

// portionsIn returns those of the sum of the field from lo to hi.
func (s *State) portionsIn(lo, hi int) (all portions) {
	field := &s.entries[lo]
	i, found := findSlot(s.entries[lo:hi], &Entry{Incarnation: field.Incarnation, Path: field.Path, Kind: Shard})
	if !found {
		return nil
	}
	for r := wire.NewReader(portionsText(&s.entries[lo+i])); r.Len() > 0 && r.Err() == nil; {
		all = append(all, readPortion(r))
	}
	return all
}

// prefix is the start of a series, as a sighting accounts for it.
type prefix struct {
	seriesID
	last  clock.Seq
	gross amount
	// missed has the totals that waited, or had fallen but not for good. It is in order, shared, and never changed.
	missed []reading
	// summed is as much of it as the present sum has, the missed ones included. That and their
	// [reading.joined] are worked out by [State.placed]. They are stored only for a [parcel], which has no document to go by.
	summed portion
}

func (p *prefix) dot() clock.Dot { return clock.Dot{Writer: p.writer, Seq: p.last} }

// spans reports whether an entry is one of its totals, missed or not.
func (p *prefix) spans(e *Entry) bool { return seriesOf(e) == p.seriesID && e.Seq <= p.last }

func (p *prefix) sees(r reading) bool {
	_, missed := slices.BinarySearchFunc(p.missed, r, compareTotals)
	return r.seriesID() == p.seriesID && r.Seq <= p.last && !missed
}

func findPrefix(all []prefix, id seriesID) (i int, found bool) {
	return slices.BinarySearchFunc(all, id, prefix.compare)
}

// hasInAPrefix reports whether the sighting accounts in that way for the total that a reading is of.
func (v *sighting) hasInAPrefix(r reading) bool {
	i, found := findPrefix(v.prefixes, r.seriesID())
	return found && v.prefixes[i].sees(r)
}

// includePrefixes makes the sighting's the union of two lists, less what its own sum holds.
func (v *sighting) includePrefixes(a, b []prefix) {
	v.prefixes = nil
	for _, p := range slices.Concat(a, b) {
		base := v.portions.of(p.seriesID)
		if p.last <= base.last {
			continue
		}
		p.missed = slices.DeleteFunc(slices.Clone(p.missed), func(r reading) bool { return r.Seq <= base.last })
		i, found := findPrefix(v.prefixes, p.seriesID)
		if !found {
			v.prefixes = slices.Insert(v.prefixes, i, p)
			continue
		}
		longer, shorter := v.prefixes[i], p
		if longer.last < shorter.last {
			longer, shorter = shorter, longer
		}
		longer.missed = slices.DeleteFunc(longer.missed, shorter.sees)
		v.prefixes[i] = longer
	}
}

// addedByPrefixes is what they account for in the present sum, beyond the sighting's own.
func (v *sighting) addedByPrefixes() (added amount) {
	for _, p := range v.prefixes {
		seen := p.summed.beyond(v.portions.of(p.seriesID).amount)
		for _, r := range p.missed {
			if r.joined {
				seen = seen.beyond(r.amount)
			}
		}
		added = added.plus(seen)
	}
	return added
}

// totalsBy returns the bounds of one writer's Shards in the field from lo to hi.
func (s *State) totalsBy(w clock.WriterID, lo, hi int) (from, to int) {
	first := Entry{Incarnation: s.entries[lo].Incarnation, Path: s.entries[lo].Path, Kind: Shard, Writer: w}
	from, _ = findSlot(s.entries[lo:hi], &first)
	first.Tag = math.MaxUint64
	to, _ = findSlot(s.entries[lo:hi], &first)
	return lo + from, lo + to
}

// placed returns some prefixes as they stand to a sum of the field from lo to hi, which has these portions.
func (s *State) placed(prefixes []prefix, sum portions, lo, hi int) []prefix {
	prefixes = slices.Clone(prefixes)
	for k := range prefixes {
		p := &prefixes[k]
		p.summed, p.missed = sum.of(p.seriesID), slices.Clone(p.missed)
		for i := range p.missed {
			p.missed[i].joined = p.missed[i].Seq <= p.summed.last
		}
		net := p.gross
		for i, end := s.totalsBy(p.writer, lo, hi); i < end && p.summed.last > 0; i++ {
			e := &s.entries[i]
			if !p.spans(e) || s.status[i].verdict != Falls {
				continue
			}
			net = net.beyond(total(e))
			if at, missed := slices.BinarySearchFunc(p.missed, readingOf(e), compareTotals); missed {
				p.missed[at].joined = false
			}
		}
		if p.summed.last <= p.last {
			continue
		}
		if p.summed.last = p.last; net.count < p.summed.count { // it is more only if damage has taken some
			p.summed.amount = net
		}
	}
	return prefixes
}

// recounted returns some prefixes without the totals that damage has taken, which would pass for part of the sum.
// A fold can tell which those are if it holds all of a prefix, and no earlier fold has passed its end.
func (f *folder) recounted(prefixes []prefix, lo, hi int) []prefix {
	prefixes, sum := slices.Clone(prefixes), f.portionsIn(lo, hi)
	for k := range prefixes {
		p := &prefixes[k]
		before := sum.of(p.seriesID)
		if before.last > p.last || !f.at.Covers(p.dot()) {
			continue
		}
		p.gross = before.amount
		for i, end := f.totalsBy(p.writer, lo, hi); i < end; i++ {
			if e := &f.entries[i]; p.spans(e) {
				p.gross = p.gross.plus(total(e))
			}
		}
		p.missed = slices.DeleteFunc(slices.Clone(p.missed), func(r reading) bool { return r.Seq > before.last && !f.hasTotal(lo, hi, r) })
	}
	return prefixes
}

// prefixesIn returns what a write sees of the series in the field from lo to hi. Its own total may yet grow, and is left out.
// So is a series with more exceptions than increments that count, since those are then fewer to list.
func (ed *editor) prefixesIn(lo, hi int) (seen []prefix) {
	type tally struct {
		passed, seen prefix // the second ends at a total that counts
		counting     uint64
	}
	sum, tallies := ed.portionsIn(lo, hi), map[seriesID]*tally{}
	for i := lo; i < hi; i++ {
		e := &ed.entries[i]
		if !inSeries(e) || ed.change.rec.owns(e.Dot()) && ed.change.extended == nil {
			continue
		}
		id := seriesOf(e)
		if tallies[id] == nil {
			tallies[id] = &tally{passed: prefix{seriesID: id, gross: sum.of(id).amount}}
		}
		t := tallies[id]
		t.passed.last, t.passed.gross = e.Seq, t.passed.gross.plus(total(e))
		if ed.isHidden(i) {
			t.passed.missed = append(t.passed.missed, readingOf(e))
		} else if ed.inForce(i) {
			t.seen, t.counting = t.passed, t.counting+total(e).count
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(tallies), seriesID.compare) {
		if t := tallies[id]; t.counting > 0 && uint64(len(t.seen.missed)) <= t.counting {
			seen = append(seen, t.seen)
		}
	}
	return ed.placed(seen, sum, lo, hi)
}

// seriesMark is the dot that starts this part of a sighting's encoding. No reading has it.
var seriesMark = clock.Dot{Seq: 1}

func (v *sighting) appendSeries(b []byte) []byte {
	if len(v.portions)+len(v.prefixes) == 0 {
		return b
	}
	b = wire.AppendUvarint(seriesMark.Append(b), uint64(len(v.portions)))
	for _, p := range v.portions {
		b = p.appendTo(b)
	}
	b = wire.AppendUvarint(b, uint64(len(v.prefixes)))
	for _, p := range v.prefixes {
		b = portion{p.seriesID, p.last, p.gross}.appendTo(b)
		b = p.summed.append(wire.AppendUvarint(b, uint64(p.summed.last)))
		b = wire.AppendUvarint(b, uint64(len(p.missed)))
		for _, r := range p.missed {
			b = wire.AppendBool(r.appendTo(b), r.joined)
		}
	}
	return b
}

func (v *sighting) readSeries(r *wire.Reader) {
	for range r.Count(3) {
		v.portions = append(v.portions, readPortion(r))
	}
	for range r.Count(3) {
		whole := readPortion(r)
		p := prefix{seriesID: whole.seriesID, last: whole.last, gross: whole.amount}
		p.summed = portion{p.seriesID, clock.Seq(r.Uvarint()), readAmount(r)}
		for range r.Count(3) {
			missed := readReading(clock.ReadDot(r), r)
			missed.joined = r.Bool()
			p.missed = append(p.missed, missed)
		}
		v.prefixes = append(v.prefixes, p)
	}
}
