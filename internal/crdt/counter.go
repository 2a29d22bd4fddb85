package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A counter is a field with increments. The rule is one sentence: the latest set
// stands, and the increments that it had not seen are added to it.
//
// A writer keeps a running total of its increments in a Shard, so applying a change
// twice is harmless. When a compaction begins, the writer ends all its totals with one
// [Close], and starts new ones. The fold adds every closed total into the counter's
// sum, which is a Shard of writer zero. A transaction's increments have a Shard of
// their own, which joins the sum once an epoch has decided that it stands.
//
// A causal context cannot replace part of a running total, so a write that sets or removes a
// counter leaves a Reset: the sum that it saw, and its reading of each open total.
// Say the sum is 100, A's total is 5, and B sets the counter to 0. If A's total then
// reaches 8, the counter shows 0 + (100-100) + (8-5) = 3. After a fold the sum is 108
// and A's total is gone, and it shows 0 + (108-100-5) = 3 as before.
//
// Two such sightings may have been made on different epochs. To unite them, one must know whether a
// total that the first read is in the sum that the second saw. It is, if the second's epoch had it and
// did not keep it apart. So a sighting has the number of its epoch's cut, which [Cuts] remembers for all counters at once.
// Only the increments that those leave out are named, in the sum's causal context, and a sighting repeats that.

// Closes holds each writer's latest [Close] within a cut. Its totals that began
// before that change can grow no more.
type Closes map[clock.WriterID]uint64

// reading is how far one running total had come.
type reading struct {
	clock.Dot // the last increment seen
	tag       uint64
	amount
	series clock.Seq // the number of the one that it is in, or zero: see counter_series.go
	// joined says that a fold has since added the total to the sum. It is worked out by [State.unite], and not stored.
	joined bool
}

func compareTotals(a, b reading) int {
	return cmp.Or(cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.tag, b.tag))
}

func readingOf(shard *Entry) reading {
	return reading{Dot: shard.Dot(), tag: shard.Tag, amount: total(shard), series: seriesOf(shard).number}
}

func (r reading) seriesID() seriesID { return seriesID{r.Writer, r.series} }

func (r reading) appendTo(b []byte) []byte {
	if b = wire.AppendUvarint(r.Dot.Append(b), r.tag<<1|uint64(trait(r.series != 0))); r.series != 0 {
		b = wire.AppendUvarint(b, uint64(r.series))
	}
	return r.append(b)
}

func readReading(last clock.Dot, r *wire.Reader) reading {
	tag, series := r.Uvarint(), clock.Seq(0)
	if tag&1 != 0 {
		series = clock.Seq(r.Uvarint())
	}
	return reading{Dot: last, tag: tag >> 1, series: series, amount: readAmount(r)}
}

// sighting is the detail of a Reset, Taken or Due: the increments that it accounts for.
type sighting struct {
	// deadline is, in a Due, the time from which expiry may take them.
	deadline int64
	// sum is the whole of some epoch's sum, or nothing, and summed is that sum's causal context.
	// Writer zero's dot in that is the number of the epoch's cut.
	sum    amount
	summed []clock.Dot
	// open has readings of totals that are not in that sum. It has every such total that the sum
	// would seem to hold, with an empty reading if need be.
	open []reading // Invariant: in order, one for each total
	// portions is what that sum has of each series, and prefixes what it accounts for beyond those: see counter_series.go.
	portions portions
	prefixes []prefix // in order. It is shared, and never changed
	// start is, in a Taken, the increments that it leaves: see counter_stretch.go. It is nil if there are none.
	start *sighting
	// stretches has the sightings with a start that went into a union. The rest of the union leaves them out. They are not stored.
	stretches []sighting
	cuts      *Cuts // by which to unite it with those
}

// reaches reports whether the sighting's sum has come as far as an increment.
func (v *sighting) reaches(d clock.Dot, cuts *Cuts) bool {
	return covers(v.summed, d) || cuts.covered(int(v.cut()), d)
}

// cut is the number of the cut that made its sum, or zero if it names every writer in that.
func (v *sighting) cut() clock.Seq { return dotIn(v.summed, 0).Seq }

func (v sighting) encode() string {
	var b []byte
	if v.deadline != 0 {
		b = wire.AppendVarint(b, v.deadline)
	}
	b = clock.AppendDots(v.sum.append(b), v.summed)
	for _, r := range v.open {
		b = r.appendTo(b)
	}
	if b = v.appendSeries(b); v.start != nil { // no reading has the zero dot
		b = append(clock.Dot{}.Append(b), v.start.encode()...)
	}
	return string(b)
}

func sightingOf(e *Entry) sighting {
	r := wire.NewReader(e.Value)
	var v sighting
	if e.Kind == Due {
		v.deadline = r.Varint()
	}
	v.read(r)
	return v
}

func (v *sighting) read(r *wire.Reader) {
	v.sum, v.summed = readAmount(r), clock.ReadDots(r)
	for r.Len() > 0 {
		switch last := clock.ReadDot(r); last {
		case clock.Dot{}:
			v.start = new(sighting)
			v.start.read(r)
			return
		case seriesMark:
			v.readSeries(r)
		default:
			v.open = append(v.open, readReading(last, r))
		}
	}
}

func (v *sighting) isEmpty() bool { return v.sum.count == 0 && len(v.open)+len(v.prefixes) == 0 }

// raise adds a reading, unless the sighting has a higher one of that total.
func (v *sighting) raise(r reading) {
	i, found := slices.BinarySearchFunc(v.open, r, compareTotals)
	if !found {
		v.open = slices.Insert(v.open, i, r)
	} else if r.count > v.open[i].count {
		v.open[i] = r
	}
}

// include adds all that another sighting accounts for.
func (v *sighting) include(other sighting, cuts *Cuts) {
	ours, theirs := v.prefixes, other.prefixes
	if other.sum.count > v.sum.count {
		v.sum, v.summed, v.portions, v.open, other = other.sum, other.summed, other.portions, slices.Clone(other.open), *v
	}
	v.includePrefixes(ours, theirs)
	for _, r := range other.open {
		_, isOpen := slices.BinarySearchFunc(v.open, r, compareTotals)
		if isOpen || other.sum.count == v.sum.count || !v.reaches(r.Dot, cuts) {
			v.raise(r)
		}
	}
}

// withSum returns the sighting with the whole sum in place of what it had of it.
func (v *sighting) withSum(whole sighting) sighting {
	whole.deadline = v.deadline
	whole.includePrefixes(v.prefixes, nil)
	for _, r := range v.open {
		if !r.joined {
			whole.raise(r)
		}
	}
	return whole
}

// ofSum is how much of the present sum the sighting accounts for.
func (v *sighting) ofSum() amount {
	sum := v.sum.plus(v.addedByPrefixes())
	for _, r := range v.open {
		if r.joined && !v.hasInAPrefix(r) {
			sum = sum.plus(r.amount)
		}
	}
	return sum
}

// of is how much of a shard the sighting accounts for.
func (v *sighting) of(shard *Entry) amount {
	if shard.Writer == 0 {
		return v.ofSum()
	}
	if len(v.prefixes) > 0 && v.hasInAPrefix(readingOf(shard)) {
		return total(shard)
	}
	if i, found := slices.BinarySearchFunc(v.open, reading{Dot: shard.Dot(), tag: shard.Tag}, compareTotals); found {
		return v.open[i].amount
	}
	return amount{}
}

// unite joins the sightings of those entries, in the field from lo to hi, that count.
func (s *State) unite(lo, hi int, counts func(i int) bool) (all sighting) {
	all.cuts = s.outlook.Cuts()
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind >= Reset && counts(i) {
			if v := sightingOf(e); v.start == nil {
				all.include(v, all.cuts)
			} else {
				all.stretches = append(all.stretches, s.withJoined(v, lo, hi))
			}
		}
	}
	return s.withJoined(all, lo, hi)
}

// withJoined works out [reading.joined], in place, for a sighting of the field from lo to hi.
func (s *State) withJoined(v sighting, lo, hi int) sighting {
	for i, r := range v.open {
		v.open[i].joined = s.outlook.Committed(r.Dot) && !s.hasTotal(lo, hi, r) && s.mayBeSummed(lo, hi, r)
	}
	if len(v.prefixes) > 0 {
		v.prefixes = s.placed(v.prefixes, s.portionsIn(lo, hi), lo, hi)
	}
	if v.start != nil {
		v.start = new(s.withJoined(*v.start, lo, hi))
	}
	return v
}

// mayBeSummed reports whether the sum of the field from lo to hi has come as far as a reading.
// A total that damage took is missing too, and must not pass for part of the sum.
func (s *State) mayBeSummed(lo, hi int, r reading) bool {
	field := &s.entries[lo]
	i, found := findSlot(s.entries[lo:hi], &Entry{Incarnation: field.Incarnation, Path: field.Path, Kind: Shard})
	return r.count == 0 || found && (s.outlook.Cuts().Covers(r.Dot) || covers(s.entries[lo+i].CausalContext, r.Dot))
}

// hasTotal reports whether the field from lo to hi has the Shard that a reading is of.
func (s *State) hasTotal(lo, hi int, r reading) bool {
	field := &s.entries[lo]
	_, found := findSlot(s.entries[lo:hi], &Entry{Incarnation: field.Incarnation, Path: field.Path, Kind: Shard, Writer: r.Writer, Tag: r.tag})
	return found
}

// accountedFor is the increments, in the field from lo to hi, that any set, delete, retry or discard has taken.
func (s *State) accountedFor(lo, hi int) sighting {
	return s.unite(lo, hi, func(i int) bool { return s.inForce(i) && s.entries[i].Kind != Due })
}

// takenForGood is the part of [State.accountedFor] that no verdict can give back.
func (s *State) takenForGood(lo, hi int) sighting {
	return s.unite(lo, hi, func(i int) bool { return s.inForce(i) && !s.status[i].mayFall && s.entries[i].Kind != Due })
}

// wholeSum is a sighting of the sum of the field from lo to hi, and of nothing else.
func (s *State) wholeSum(lo, hi int) sighting { return s.sumWith(lo, hi, nil, s.outlook.Cuts()) }

// sumWith is what [State.wholeSum] will be once some totals, given in order, have joined the sum at the latest of some cuts.
func (s *State) sumWith(lo, hi int, joining []reading, cuts *Cuts) (v sighting) {
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind == Shard && e.Writer == 0 {
			v.sum, v.summed = total(e), slices.Clone(e.CausalContext)
		}
	}
	if lo < hi {
		v.portions = s.portionsIn(lo, hi).with(joining)
	}
	for _, r := range joining {
		v.sum, v.summed = v.sum.plus(r.amount), raise(v.summed, r.Dot)
	}
	if v.sum.count > 0 && cuts.Len() > 0 {
		v.summed = slices.Insert(slices.DeleteFunc(v.summed, cuts.Covers), 0, clock.Dot{Seq: clock.Seq(cuts.Len())})
	}
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		if e.Kind != Shard || e.Writer == 0 || !v.reaches(clock.Dot{Writer: e.Writer, Seq: min(e.Seq, clock.Seq(e.Tag))}, cuts) {
			continue
		}
		empty := reading{Dot: clock.Dot{Writer: e.Writer}, tag: e.Tag}
		if _, joins := slices.BinarySearchFunc(joining, empty, compareTotals); !joins {
			v.open = append(v.open, empty)
		}
	}
	return v
}

// named is the causal context of the sighting's sum.
func (v *sighting) named() []clock.Dot {
	switch {
	case v.cut() == 0:
		return v.summed
	case len(v.summed) == 1:
		return nil
	}
	return v.summed[1:]
}

// sight is what a set or removal made now accounts for in the field from lo to hi:
// every increment that has arrived, and those that earlier sets saw and we have not.
// A set that may yet fall does not count, since the increments must then come back.
// In a document that has expired, it accounts only for the increments that were due.
func (ed *editor) sight(lo, hi int) sighting {
	v := ed.takenForGood(lo, hi)
	if over := ed.incarnation(ed.entries[lo].Incarnation).over; over != nil {
		return ed.arrivedOf(ed.dueIncrements(v.with(sighting{}, nil), lo, hi, over.takesUpTo()), v, lo, hi)
	}
	v.includePrefixes(ed.prefixesIn(lo, hi), v.prefixes)
	v.open = slices.DeleteFunc(v.open, v.hasInAPrefix)
	v.include(ed.wholeSum(lo, hi), ed.outlook.Cuts())
	for i := lo; i < hi; i++ {
		if e := &ed.entries[i]; e.Kind == Shard && e.Writer != 0 && ed.inForce(i) && !v.hasInAPrefix(readingOf(e)) {
			v.raise(readingOf(e))
		}
	}
	return v
}

// arrivedOf cuts a sighting of what is due, in the field from lo to hi, back to what is here or had been taken.
// The deadline's writer may have seen more. A fold cannot hand those out as lapsed, so it must not take them.
func (ed *editor) arrivedOf(due, taken sighting, lo, hi int) sighting {
	if due.readsOnly(ed.outlook) || ed.outlook.Format() == epoch.Format8 {
		return due
	}
	taken.include(sighting{sum: due.sum, summed: due.summed, portions: due.portions}, ed.outlook.Cuts())
	for _, r := range due.open {
		if ed.outlook.Covers(r.Dot) {
			taken.raise(r)
		}
	}
	taken.includePrefixes(taken.prefixes, slices.DeleteFunc(slices.Clone(due.prefixes), func(p prefix) bool { return !ed.outlook.Covers(p.dot()) }))
	for i := lo; i < hi; i++ {
		if e := &ed.entries[i]; e.Kind == Shard && e.Writer != 0 && ed.inForce(i) && due.leaves(e).count == 0 {
			taken.raise(readingOf(e))
		}
	}
	return taken
}

// orphanMark records that an epoch holds some of a running total, but not its document's
// creation. The total itself stops saying so as soon as it grows. The mark takes nothing.
func orphanMark(shard *Entry) Entry {
	return Entry{Incarnation: shard.Incarnation, Path: shard.Path, Kind: Taken, Writer: shard.Writer, Seq: shard.Seq, Value: sighting{}.encode()}
}

func isOrphanMark(e *Entry) bool { return e.Kind == Taken && e.Tag == 0 }

// isCounter reports whether the field that ends at hi has ever been incremented.
func (s *State) isCounter(hi int) bool { return s.entries[hi-1].Kind >= Shard }

// seenBySet is the increments, in the field from lo to hi, that do not add to a set, which may be nil.
//
// Where creations have merged and a clock has gone back, a set may stand in one while its writer's next Reset
// has taken the slot of its own in another. That one then speaks for it.
func (s *State) seenBySet(lo, hi int, set *Entry) sighting {
	succeeds := func(e *Entry) bool {
		return e.Kind == Reset && e.Writer == set.Writer && e.Seq > set.Seq && s.outlook.Format() != epoch.Format8
	}
	return s.unite(lo, hi, func(i int) bool {
		e := &s.entries[i]
		// A set's deadline may speak of an incarnation that the set does not. And a fold drops a Reset that has been replaced.
		if e.Kind == Due && !s.isBeforeFormat10() || e.Kind == Reset && !s.isUnreplaced(i) && s.follows(replacedResetsAreMute) {
			return false
		}
		return s.inForce(i) && (e.Kind == Taken && s.holdsFor(e, set) || set != nil && (e.Dot() == set.Dot() || succeeds(e)))
	})
}

// unseen sums the other increments, given [State.unseenCopies]. It also
// returns the latest shard, seen or not: a sum cannot tell which.
func (s *State) unseen(lo, hi int, set *Entry, copies map[*copied]increments) (sum amount, latest *Entry) {
	seen := s.seenBySet(lo, hi, set)
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		if e.Kind != Shard || !s.isLive(i) {
			continue
		}
		added := seen.leaves(e)
		if c := s.copies.of(e); c != nil && copies != nil {
			if added = copies[c].amount(); added.count == 0 && seen.leaves(e).count > 0 {
				continue // it only repeats another
			}
		}
		sum = sum.plus(added)
		if e := s.ranked(e); later(e, latest) {
			latest = e
		}
	}
	return sum, latest
}
