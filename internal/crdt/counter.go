package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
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

// Closes holds each writer's latest [Close] within a cut. Its totals that began
// before that change can grow no more.
type Closes map[clock.WriterID]uint64

// reading is how far one running total had come.
type reading struct {
	clock.Dot // the last increment seen
	tag       uint64
	amount
}

func compareTotals(a, b reading) int {
	return cmp.Or(cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.tag, b.tag))
}

func readingOf(shard *Entry) reading { return reading{shard.Dot(), shard.Tag, total(shard)} }

// sighting is the detail of a Reset, Taken or Due: the increments that it accounts for.
type sighting struct {
	// deadline is, in a Due, the time from which expiry may take them.
	deadline int64
	// level is how many increments the writer's snapshot had in the sum. Sightings
	// of one level agree on which totals were open, so they can be united exactly.
	level uint64
	sum   amount
	open  []reading // Invariant: in order, one for each total
}

func (v sighting) encode() string {
	var b []byte
	if v.deadline != 0 {
		b = wire.AppendVarint(b, v.deadline)
	}
	b = v.sum.append(wire.AppendUvarint(b, v.level))
	for _, r := range v.open {
		b = r.amount.append(wire.AppendUvarint(r.Dot.Append(b), r.tag))
	}
	return string(b)
}

func sightingOf(e *Entry) sighting {
	r := wire.NewReader(e.Value)
	var v sighting
	if e.Kind == Due {
		v.deadline = r.Varint()
	}
	v.level = r.Uvarint()
	v.sum = readAmount(r)
	for r.Len() > 0 {
		v.open = append(v.open, reading{clock.ReadDot(r), r.Uvarint(), readAmount(r)})
	}
	return v
}

// raise adds a reading, unless the sighting has a higher one of that total.
func (v *sighting) raise(r reading) {
	i, found := slices.BinarySearchFunc(v.open, r, compareTotals)
	if !found {
		v.open = slices.Insert(v.open, i, r)
	} else if r.count > v.open[i].count {
		v.open[i] = r
	}
}

// of is how much of a shard the sighting accounts for.
func (v *sighting) of(shard *Entry) amount {
	if shard.Writer == 0 {
		return v.sum
	}
	if i, found := slices.BinarySearchFunc(v.open, reading{Dot: shard.Dot(), tag: shard.Tag}, compareTotals); found {
		return v.open[i].amount
	}
	return amount{}
}

// unite joins the sightings of those entries, in the field from lo to hi, that count.
// A reading of a total that a fold has since added to the sum becomes part of the sum.
func (s *State) unite(lo, hi int, counts func(i int) bool) (all sighting) {
	var levels []sighting // of each, the sum and the readings that have joined it since
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		if e.Kind < Reset || !counts(i) {
			continue
		}
		v := sightingOf(e)
		k := slices.IndexFunc(levels, func(l sighting) bool { return l.level == v.level })
		if k < 0 {
			k, levels = len(levels), append(levels, sighting{level: v.level})
		}
		levels[k].sum = larger(levels[k].sum, v.sum)
		for _, r := range v.open {
			_, open := findSlot(s.entries[lo:hi], &Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Shard, Writer: r.Writer, Tag: r.tag})
			if open || !s.outlook.Committed(r.Dot) {
				all.raise(r)
			} else {
				levels[k].raise(r)
			}
		}
	}
	for _, l := range levels {
		for _, r := range l.open {
			l.sum = l.sum.plus(r.amount)
		}
		all.sum = larger(all.sum, l.sum)
	}
	return all
}

// accountedFor is the increments, in the field from lo to hi, that any set, delete, retry or discard has taken.
func (s *State) accountedFor(lo, hi int) sighting {
	return s.unite(lo, hi, func(i int) bool { return s.inForce(i) && s.entries[i].Kind != Due && !s.status[i].void })
}

// takenForGood is the part of [State.accountedFor] that no verdict can give back.
func (s *State) takenForGood(lo, hi int) sighting {
	return s.unite(lo, hi, func(i int) bool { return s.inForce(i) && !s.status[i].mayFall && s.entries[i].Kind != Due })
}

// sumOf is the folded sum of the field from lo to hi.
func (s *State) sumOf(lo, hi int) amount {
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind == Shard && e.Writer == 0 {
			return total(e)
		}
	}
	return amount{}
}

// sight is what a set or removal made now accounts for in the field from lo to hi:
// every increment that has arrived, and those that earlier sets saw and we have not.
// A set that may yet fall does not count, since the increments must then come back.
// In a document that has expired, it accounts only for the increments that were due.
func (s *State) sight(lo, hi int) sighting {
	v := s.takenForGood(lo, hi)
	v.level = s.sumOf(lo, hi).count
	if s.expired {
		return s.dueIncrements(v, lo, hi, s.term.deadline)
	}
	for i := lo; i < hi; i++ {
		switch e := &s.entries[i]; {
		case e.Kind != Shard || !s.inForce(i):
		case e.Writer == 0:
			v.sum = total(e)
		default:
			v.raise(readingOf(e))
		}
	}
	return v
}

// orphanMark records that an epoch holds some of a running total, but not its document's
// creation. The total itself stops saying so as soon as it grows. The mark takes nothing.
func orphanMark(shard *Entry) Entry {
	return Entry{Incarnation: shard.Incarnation, Path: shard.Path, Kind: Taken, Writer: shard.Writer, Seq: shard.Seq, Value: sighting{}.encode()}
}

func isOrphanMark(e *Entry) bool { return e.Kind == Taken && e.Tag == 0 }

// isCounter reports whether the field that ends at hi has ever been incremented.
func (s *State) isCounter(hi int) bool { return s.entries[hi-1].Kind >= Shard }

// unseen sums the increments, in the field from lo to hi, that a set had not seen.
// The set may be nil. It also returns the latest shard, seen or not: a sum cannot tell which.
func (s *State) unseen(lo, hi int, set *Entry) (sum amount, latest *Entry) {
	seen := s.unite(lo, hi, func(i int) bool {
		e := &s.entries[i]
		return s.inForce(i) && (e.Kind == Taken || set != nil && e.Dot() == set.Dot())
	})
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		if e.Kind != Shard || !s.isLive(i) {
			continue
		}
		sum = sum.plus(total(e).beyond(seen.of(e)))
		if later(e, latest) {
			latest = e
		}
	}
	return sum, latest
}
