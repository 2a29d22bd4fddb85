package crdt

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// A write that sets a deadline, or is made under one, records what is due by it. deadline.go has the rule.

// setExpiry gives the document a deadline, or with zero takes it away. It names what the
// writer saw, but only where that is not due already, so a renewal usually names nothing.
func (ed *editor) setExpiry(deadline int64, absolute bool) {
	present, ttl := ed.latestExpiry(), max(deadline-ed.by.Time, 0)
	e := Entry{Incarnation: ed.into, Kind: Expiry, Time: ed.by.Time}
	if start, renews := ed.startOfRenewal(present, ttl); renews && !absolute {
		e.Time, deadline = start, start+ttl
	} else if present != nil && (ed.isBeforeFormat10() || !ed.change.rec.owns(present.Dot())) {
		e.Time = max(e.Time, present.Time+1)
	} else if present != nil {
		e.Time = ed.outranking(present)
	}
	t := lifetime{deadline: deadline, earliest: ed.found.earliestDeadline(), denies: ed.voidClearings(), cleared: ed.clearedBeside()}
	if t.exclusive, t.felled = ed.isExclusive(), ed.found.shortenedBatches(); deadline != 0 {
		t.ttl, t.witness = ttl, ed.witnessOfDeadline(deadline, t.exclusive)
	}
	t.relative = deadline != 0 && !absolute && ed.outlook.Format() != epoch.Format8
	if t.displaced = ed.displacedExpiries(); deadline != 0 && ed.by.Unsure {
		t.unsureUntil = untilFolded
		if t.relative {
			t.putOff = -ed.by.Outvoted
		}
	}
	// What is due by a shorter deadline may not stay so: its writer, or an epoch, may go on to the present one.
	shortens := deadline < endOfLife(present)
	for k := 0; k < len(ed.roots) && deadline != 0; k++ {
		e.CausalContext = joinContexts(e.CausalContext, ed.makeAllDue(ed.roots[k], deadline, shortens))
	}
	// Its witness has the batches there, so they do not fall to it. Then it must not list them.
	for old, l := range ed.hiddenIncarnations {
		if deadline != 0 && !t.exclusive && old.mayComeBackByAVerdict(l) {
			if named := old.makeAllDue(l, deadline, true); len(named) > 0 {
				e.CausalContext, t.hidden = joinContexts(e.CausalContext, named), append(t.hidden, l.id)
			}
		}
	}
	for k := 0; k < len(ed.roots) && (len(ed.roots) > 1 || len(e.CausalContext) > 0); k++ {
		t.incarnations = append(t.incarnations, ed.roots[k].id)
	}
	for i := 0; i < len(ed.found.entries) && ed.found.guarded && len(e.CausalContext) > 0; i++ {
		held := &ed.found.entries[i]
		seemsSeen := t.speaksOf(held.Incarnation) && covers(e.CausalContext, held.Dot())
		if !ed.found.inForce(i) && held.Kind.isContent() && seemsSeen && !slices.Contains(t.spared, held.Dot()) {
			t.spared = append(t.spared, held.Dot())
		}
	}
	e.Value = t.encode()
	ed.emit(e)
}

// makeAllDue does that for an incarnation. It returns the names that the Expiry needs.
func (ed *editor) makeAllDue(l *incarnation, deadline int64, shortens bool) (named []clock.Dot) {
	for i := l.hi - 1; i >= l.lo; i-- {
		seen := &ed.entries[i]
		if !seen.Kind.isContent() || !ed.inForce(i) || ed.status[i].wear == removed && seen.Kind != Expiry || covers(named, seen.Dot()) {
			continue
		}
		ownEarlier := seen.Writer == ed.by.Writer && l.id == ed.into // the new Expiry speaks for those
		if !ownEarlier && (shortens || ed.deadlineKnownTo(seen, deadline, 0) == 0) {
			named = raise(named, seen.Dot())
		}
	}
	for lo := l.lo; lo < l.hi; lo = fieldEnd(ed.entries, lo) {
		ed.makeDue(lo, fieldEnd(ed.entries, lo), deadline, shortens)
	}
	return named
}

// maxRenewalLeadMs is how far apart two clocks may be without either being corrected.
const maxRenewalLeadMs = 3000

// startOfRenewal is the time from which a time to live counts, if it is no shorter than the one that it replaces.
//
// The latest Expiry governs, so a renewal must outrank the one that it saw, though that one's clock may be a little ahead. Its time
// to live counts from the very timestamp that ranks it. Of equal renewals, the one that governs then has the latest deadline, and shortens nothing.
func (ed *editor) startOfRenewal(present *Entry, ttl int64) (start int64, renews bool) {
	if present == nil || present.Deadline() == 0 || ttl < max(lifetimeOf(present).ttl, 1) || ed.isBeforeFormat10() && ed.change.rec.owns(present.Dot()) {
		return 0, false
	}
	start = ed.outranking(present)
	return start, start-ed.by.Time <= maxRenewalLeadMs
}

// makeDue writes a Due for the field from lo to hi, if it has increments that would outlive the deadline.
func (ed *editor) makeDue(lo, hi int, deadline int64, shortens bool) {
	if !ed.isCounter(hi) {
		return
	}
	due := ed.takenForGood(lo, hi)
	trustsClaims := ed.restsOnAll || ed.change.txn && (ed.isBeforeFormat10() || ed.hasMadeDueTwice(lo, hi))
	if !shortens && (trustsClaims || !ed.isDueOnlyProvisionally(lo, hi, deadline)) {
		due = ed.dueIncrements(due, lo, hi, deadline)
	}
	for i := lo; i < hi; i++ {
		if e := &ed.entries[i]; e.Kind == Shard && ed.inForce(i) && total(e).count > due.of(e).count {
			v := ed.sight(lo, hi)
			v.deadline = deadline
			ed.emit(Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Due, Time: ed.by.Time, Value: v.encode()})
			return
		}
	}
}

// hasMadeDueTwice reports whether two of the writer's undecided transactions have a Due in the field from lo to hi.
// Each has a slot of its own until an epoch, so a document would grow with every batch that renewed it.
func (ed *editor) hasMadeDueTwice(lo, hi int) bool {
	own := 0
	for i := lo; i < hi; i++ {
		if e := &ed.entries[i]; e.Kind == Due && e.Writer == ed.by.Writer && ed.inForce(i) && ed.status[i].mayFall {
			own++
		}
	}
	return own >= 2
}

// isDueOnlyProvisionally reports whether some increments, in the field from lo to hi, would not be due if every undecided claim fell.
// Only a claim on this document falls with those. Any other write may outlast them, and so may not leave it to them.
func (s *State) isDueOnlyProvisionally(lo, hi int, deadline int64) bool {
	now := s.unite(lo, hi, func(i int) bool { return s.isDueBy(i, deadline) })
	forGood := s.unite(lo, hi, func(i int) bool { return s.isDueBy(i, deadline) && !s.status[i].mayFall })
	return slices.ContainsFunc(s.entries[lo:hi], func(e Entry) bool { return e.Kind == Shard && now.of(&e).count > forGood.of(&e).count })
}

// acceptDeadline notes that the edit's values were written in sight of the document's deadline, if it has one.
// It also does so while an epoch may yet go by a deadline that has been taken away.
func (ed *editor) acceptDeadline() {
	if !slices.ContainsFunc(ed.out, writes) {
		return
	}
	if ed.earliestDeadline() != 0 {
		ed.acceptDeadlineIn(ed.incarnation(ed.into))
	}
	ed.holdOnToTheDeadline()
}

// writes reports whether an entry is something that a deadline could take.
func writes(e Entry) bool { return e.Kind.isContent() || e.Kind == Shard }

// acceptDeadlineIn writes the Touch for one of the document's incarnations.
func (ed *editor) acceptDeadlineIn(l *incarnation) {
	present := termOf(ed.latestExpiry())
	t := lifetime{deadline: present.deadline, earliest: ed.earliestDeadline()}
	for lo := l.lo; lo < l.hi && t.deadline != 0; lo = fieldEnd(ed.entries, lo) {
		hi := fieldEnd(ed.entries, lo)
		for i := lo; i < hi; i++ {
			e := &ed.entries[i]
			switch {
			case e.Writer != ed.by.Writer || !writes(*e) || ed.isTwiceSuperseded(i):
			case !ed.isLive(i):
				if ed.mayComeBackUnaware(i, hi) {
					t.except(e)
				}
			case e.Guarded && e.Kind != Create && cmp.Or(ed.acceptedBy(e, l.id), math.MaxInt64) <= t.deadline && !ed.isBeforeFormat10():
				// Its own transaction knew as much.
			case e.Kind == Shard:
				if count := ed.unaccepted(e, lo, hi, t.deadline); count > 0 {
					t.heads = append(t.heads, head{e.Path, e.Tag, count, ed.acceptedByATouch(e)})
				}
			case (!ed.isDue(e, &present) || ed.isDueOnlyByAClaim(e, &present)) && !slices.Contains(t.spared, e.Dot()):
				t.spared = append(t.spared, e.Dot())
				if deadline := ed.acceptedByATouch(e); deadline != 0 {
					t.dueLater = append(t.dueLater, acceptance{e.Dot(), deadline})
				}
			}
		}
	}
	ed.emit(Entry{Incarnation: l.id, Kind: Touch, Time: ed.by.Time, Value: t.encode()})
}

// isTwiceSuperseded reports whether entry i is a transaction's Touch or Expiry, and two more like it stand. It holds no value,
// and a Touch that made an exception of each would grow with every renewal.
func (s *State) isTwiceSuperseded(i int) bool {
	e, followers := &s.entries[i], 0
	if !e.Guarded || e.Kind != Touch && e.Kind != Expiry || s.isBeforeFormat10() {
		return false
	}
	for next := i + 1; followers < 2 && next < len(s.entries) && sameSort(e, &s.entries[next]); next++ {
		if by := &s.entries[next]; by.Guarded && s.inForce(next) && by.hasLifetime() == e.hasLifetime() {
			followers++
		}
	}
	return followers == 2
}

// mayComeBackUnaware reports whether entry i, in a field that ends at hi, is part of a claim that had heard of no deadline, and that has lost only for now.
// It says so only of a writer's last in each field that shows, or a Touch would grow with every claim that was lost. Any other that comes back will lapse.
func (s *State) mayComeBackUnaware(i, hi int) bool {
	e := &s.entries[i]
	isLast := i+1 == hi || s.entries[i+1].Writer != e.Writer || s.entries[i+1].Kind.class() != e.Kind.class()
	return e.Kind >= Value && isLast && s.mayYetStand(i) && s.shown(e.Path) != nil && s.acceptedBy(e, e.Incarnation) == 0
}

// except keeps a Touch from making one of its writer's values or totals due.
func (t *lifetime) except(e *Entry) {
	if e.Kind == Shard {
		t.heads = append(t.heads, head{path: e.Path, tag: e.Tag, count: total(e).count})
	} else if !slices.Contains(t.spared, e.Dot()) {
		t.spared = append(t.spared, e.Dot())
	}
}

// acceptedByATouch is the deadline by which the writer's last Touch makes all of an entry due, or zero. The next must say so too, as it takes that one's place.
func (ed *editor) acceptedByATouch(e *Entry) int64 {
	for own, t := range ed.acceptances(e, math.MaxInt64) {
		if own.Kind == Touch && (e.Kind != Shard || t.headOf(e).count == 0) {
			return t.deadline
		}
	}
	return 0
}

// unaccepted is the size of the [head] of one of the writer's totals, in the field from lo to hi. It is zero if those increments are due for good.
func (ed *editor) unaccepted(e *Entry, lo, hi int, deadline int64) uint64 {
	count := total(e).count
	for own, t := range ed.acceptances(e, deadline) {
		if own.Kind == Touch || !ed.mayFall(own) || together(e, own) {
			if count = min(count, t.headOf(e).count); count == 0 {
				return 0
			}
		}
	}
	forGood := ed.takenForGood(lo, hi)
	forGood.include(ed.unite(lo, hi, func(i int) bool { return ed.isDueBy(i, deadline) && !ed.status[i].mayFall }), ed.outlook.Cuts())
	if forGood.of(e).count >= count {
		return 0
	}
	return count
}

// isDueOnlyByAClaim reports whether a term comes from a claim that may yet fall, and one of the writer's own
// entries would not be due without it. It is then due for as long as that stands, and must be no longer.
func (ed *editor) isDueOnlyByAClaim(e *Entry, t *term) bool {
	goesOn := slices.ContainsFunc(ed.out, func(next Entry) bool { return CompareSlot(&next, e) == 0 })
	if goesOn || !ed.mayFall(t.setBy) || together(e, t.setBy) {
		return false
	}
	for own := range ed.acceptances(e, t.deadline) {
		return own.Kind != Touch
	}
	return true
}

// mayFall reports whether one of the document's entries belongs to a claim that no epoch has decided.
func (s *State) mayFall(e *Entry) bool {
	i, _ := s.slot(e)
	return s.status[i].mayFall
}
