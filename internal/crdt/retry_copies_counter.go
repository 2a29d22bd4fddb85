package crdt

import "github.com/tidewater-freight/tideline/internal/base/clock"

// A retry copies a field's increments into one Shard, and notes which they were. No fold adds such
// a shard into the sum, so a set or a delete has seen either all of it or none.
// Where shards have copied the same increment, it counts in the first of them. If any has been replaced, it counts in none.

// copiedCounter is a field's copied increments, on one scale.
type copiedCounter struct {
	scale
	family []*copied
	// holds has what each copy still answers for.
	holds map[*copied]increments
}

// newCopiedCounter weighs some copies, in such a way that they can be compared with other parcels.
func (s *State) newCopiedCounter(family []*copied, others ...[]parcel) copiedCounter {
	cc := copiedCounter{scaleOf(s.outlook.Cuts(), others...), family, map[*copied]increments{}}
	for _, c := range family {
		cc.add(c.increments)
		cc.add(c.handed)
	}
	for _, c := range family {
		cc.holds[c] = cc.set(c.increments).without(cc.set(c.handed))
	}
	return cc
}

// ties is the increments by which a delete of one copy ends the document of another. To settle what that listed must not undo it.
func (cc copiedCounter) ties(c *copied) increments {
	if len(c.handedBeforeAnEnd) == len(c.handed) {
		return cc.holds[c]
	}
	return cc.set(c.increments).without(cc.set(c.handedBeforeAnEnd))
}

// apportion returns what each shard in force counts for. Gone is what counts in none, and comes to hold
// all that the retries in force answer for. Seen says which of the document's own shards have been replaced.
func (s *State) apportion(cc copiedCounter, gone increments, seen func(*copied) bool) map[*copied]increments {
	var shown, listed []*copied
	lapsed := increments{}
	for _, c := range cc.family {
		switch inDocument := c.at >= 0 && s.isInDocument(c); {
		case !c.by.stands:
		case inDocument && !seen(c):
			shown = append(shown, c)
		case !inDocument && c.at >= 0 && s.isHeldBack(c):
			listed = append(listed, c)
		case !s.hasLapsed(c.by):
			gone.add(cc.holds[c])
		case s.lapsesWhole(c.by):
			lapsed.add(cc.holds[c])
		}
	}
	portions := map[*copied]increments{}
	for _, c := range append(shown, listed...) {
		portions[c] = cc.holds[c].without(gone)
		gone.add(cc.holds[c])
	}
	for _, c := range listed {
		portions[c] = portions[c].without(lapsed)
	}
	return portions
}

// isHeldBack reports whether no set, delete, deadline or settling has taken a copy's shard.
func (s *State) isHeldBack(c *copied) bool {
	l := s.incarnation(c.by.into)
	if l == nil {
		return false
	}
	seen, known := s.copies.notLeft[fieldID{l.id, c.path}]
	if !known {
		lo, hi := s.field(l.id, c.path)
		seen = s.notLeft(l, lo, hi)
		s.copies.notLeft[fieldID{l.id, c.path}] = seen
	}
	return s.status[c.at].wear == live && seen.leaves(&s.entries[c.at]).count > 0
}

// weighCopiedIncrements does for a field's increments what [State.weighTwins] does for a value. How
// much each shard counts for depends on the counter's latest set, and is left to [State.unseenCopies].
func (s *State) weighCopiedIncrements(family []*copied, takenWith map[*retried][]*retried) {
	cc, replaced := s.newCopiedCounter(family), increments{}
	var deleted []*copied
	for _, c := range family {
		if c.by.stands && !s.hasLapsed(c.by) && (c.at < 0 || !s.isRoot(c.by.into) && !s.isHeldBack(c)) {
			replaced.add(cc.holds[c])
			deleted = append(deleted, c)
		} else if c.by.is(incrementsLapsed) {
			replaced.add(cc.holds[c])
		}
	}
	portions := s.apportion(cc, increments{}, func(c *copied) bool { return !s.isHeldBack(c) })
	for _, c := range family {
		for i := 0; i < len(deleted) && c.by.stands && c.by.into == c.by.dot && s.incarnation(c.by.into) != nil; i++ {
			if cc.ties(c).meets(cc.ties(deleted[i])) {
				takenWith[c.by] = append(takenWith[c.by], deleted[i].by)
			}
		}
		if c.at >= 0 && c.by.stands && !s.isInDocument(c) && len(portions[c]) == 0 {
			s.status[c.at].repeats = true
			s.status[c.at].spent = len(cc.holds[c].without(replaced)) == 0
		}
	}
}

// unseenCopies returns what each copied shard at a path adds to a set, which may be nil. A set that
// is a copy too has seen whatever its original had. The result is nil if every shard simply counts.
func (s *State) unseenCopies(p Path, set *Entry) map[*copied]increments {
	family := s.copies.counters[p]
	var seenAtFirst, spared []parcel
	var copiedSet *copied
	if set != nil && len(family) > 0 {
		if copiedSet = s.copies.of(set); copiedSet != nil {
			seenAtFirst, spared = copiedSet.seenAtFirst(), copiedSet.spared
		}
	}
	carried := s.carriedAnyway(family)
	if len(family) == 0 || len(family) == 1 && seenAtFirst == nil && family[0].handed == nil && carried == nil {
		return nil
	}
	cc, sightings := s.newCopiedCounter(family, seenAtFirst, spared), map[clock.Dot]sighting{}
	gone := s.takenAsAtFirst(cc, copiedSet)
	gone.add(cc.set(carried))
	return s.apportion(cc, gone, func(c *copied) bool {
		seen, known := sightings[c.by.into]
		if !known {
			lo, hi := s.field(c.by.into, p)
			seen = s.seenBySet(lo, hi, set)
			sightings[c.by.into] = seen
		}
		return seen.leaves(&s.entries[c.at]).count == 0
	})
}

func (n *note) seenAtFirst() []parcel { return []parcel{{lay: n.lay, upto: n.seen}} }

// takenAsAtFirst is the increments that a copied set, which may be nil, takes because its original had seen them. What it saw and spares must be on the scale.
func (s *State) takenAsAtFirst(cc copiedCounter, set *copied) increments {
	if set == nil {
		return increments{}
	}
	seen := cc.set(set.seenAtFirst())
	gone := seen.without(cc.set(set.spared))
	for _, c := range cc.family {
		// In bulk, a lost claim's increments are just one more entry for the field, which the later value had seen.
		if c.by.stands && c.by.is(inBulk) && c.by.is(ofALostClaim) && c.by.into == set.by.into && s.follows(lostSetsTakeWhatTheySaw) {
			gone.add(cc.holds[c].without(cc.holds[c].without(seen)))
		}
	}
	for _, c := range cc.family {
		// An operator who then singles out some increments wants them added.
		if len(gone) > 0 && c.by.stands && !c.by.is(inBulk) && s.entries[c.by.at].Time > s.entries[set.by.at].Time {
			gone = gone.without(cc.holds[c])
		}
	}
	return gone
}

// leftOfCopies is like [State.unseenCopies], for the quarantine.
func (s *State) leftOfCopies(p Path) (copiedCounter, map[*copied]increments) {
	cc := s.newCopiedCounter(s.copies.counters[p])
	return cc, s.apportion(cc, increments{}, func(c *copied) bool { return !s.isHeldBack(c) })
}

// listedIncrements says which increments an entry has in each field.
func (s *State) listedIncrements(h *Held) map[Path][]parcel {
	listed, stranded := map[Path][]parcel{}, s.strandedCopies()
	_, isTxn := h.txn()
	for _, t := range h.totals {
		var parcels []parcel
		switch c := s.copies.of(t.Entry); {
		case c != nil && !c.by.stands:
			parcels = stranded[c.at].increments
		case c != nil:
			cc, portions := s.leftOfCopies(t.Path)
			parcels = cc.within(c.increments, portions[c])
		case isTxn && recoveredFrom(t.Entry) != nil:
			parcels = s.leftOfRecovered(t.Entry)
		case isTxn:
			parcels = []parcel{parcelOfTotal(t.Incarnation, readingOf(t.Entry), total(t.Entry).beyond(t.added))}
		default:
			lo, hi := s.field(t.Incarnation, t.Path)
			parcels = s.parcelsLeft(t.Entry, s.notLeft(s.incarnation(t.Incarnation), lo, hi))
		}
		listed[t.Path] = append(listed[t.Path], parcels...)
	}
	return listed
}

// parcelsLeft is the increments of a shard that a union of sightings does not account for.
func (s *State) parcelsLeft(shard *Entry, seen sighting) (parcels []parcel) {
	whole := sighting{open: []reading{readingOf(shard)}}
	if shard.Writer == 0 {
		whole = s.wholeSum(s.field(shard.Incarnation, shard.Path))
	}
	for from, upto := range seen.gaps(shard, whole) {
		if r := readingOf(shard); shard.Writer != 0 {
			r.amount = upto.of(shard)
			parcels = append(parcels, parcelOfTotal(shard.Incarnation, r, from.of(shard)))
		} else {
			parcels = append(parcels, parcel{shard.Incarnation, from, upto})
		}
	}
	return parcels
}
