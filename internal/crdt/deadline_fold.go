package crdt

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A fold keeps enough of the deadlines, and of who had accepted them, to judge the writes that are still to come.

func withoutEarliest(e Entry) Entry {
	if t := lifetimeOf(&e); t.earliest != 0 {
		t.earliest = 0
		e.Value = t.encode()
	}
	return e
}

// keepLifetimes keeps those of an unended incarnation's Touch and Expiry entries that still matter.
// They lie before head.
func (f *folder) keepLifetimes(l *incarnation, head int) {
	var put, latest *Entry // the last put since the parent epoch that changed no value, and the last Expiry
	hasLifetimes := false
	for i := l.lo; i < head; i++ {
		switch e := &f.entries[i]; {
		case e.Kind == Expiry && f.inForce(i) && later(e, latest):
			latest = e
		case f.isEmptyPut(i) && !f.at.Committed(e.Dot()) && later(e, put):
			put = e
		}
		hasLifetimes = hasLifetimes || f.entries[i].hasLifetime()
	}
	// As with values, a later put replaces one that an epoch has held, and no other.
	var writers []clock.Dot
	for i := l.lo; i < head; i++ {
		if e := &f.entries[i]; f.isEmptyPut(i) && (put == nil || !f.at.Committed(e.Dot()) || later(e, put)) {
			f.keep(*e)
			writers = raise(writers, e.Dot())
		}
	}
	if !hasLifetimes {
		return
	}
	// A writer's lifetime says whether its values are due. If they are ever
	// quarantined, it also gives a retry the time to live that their writer asked for.
	var waiting []*Entry // totals that hold up their series: see [folder.standingCounter]
	for i := l.lo; i < l.hi; i++ {
		e := &f.entries[i]
		isHeldUp := inSeries(e) && slices.ContainsFunc(waiting, func(w *Entry) bool { return w.Path == e.Path && seriesOf(w) == seriesOf(e) })
		if inSeries(e) && !isHeldUp && f.status[i].verdict == Waits {
			waiting = append(waiting, e)
		}
		if f.isLive(i) && (e.Kind == Create || e.Kind.class() == Value || e.Kind == Shard && !f.at.isClosed(e) || isHeldUp || f.staysApart(l, i)) {
			writers = raise(writers, e.Dot())
		}
	}
	for i := l.lo; i < head; i++ {
		e := f.withoutSpentWitness(f.entries[i])
		_, hasValues := findDot(writers, e.Writer)
		switch {
		case &f.entries[i] == latest:
			f.keep(e)
		case !e.hasLifetime() || !f.inForce(i):
		case l.cleared && f.isLive(i): // it may be listed
			f.keep(e)
		case latest != nil && e.Kind == Expiry && e.Writer == latest.Writer:
		case f.clears && f.governsACleared(&f.entries[i]):
			f.keep(e)
		// One that raced the deadline may contest it, even if its own entry has been discarded.
		case hasValues && f.isLive(i) || e.Kind == Expiry && f.term.deadline != 0 && !f.isDue(&e, &f.term):
			t := lifetimeOf(&e)
			t.incarnations, t.hidden = nil, nil // it can never set the deadline again
			e.Value, e.CausalContext = t.encode(), nil
			f.keep(e)
		}
	}
}

// isEmptyPut reports whether entry i is all that is left of a put that changed no value.
func (s *State) isEmptyPut(i int) bool {
	return s.entries[i].Kind == Touch && !s.entries[i].hasLifetime() && s.isLive(i)
}

// staysApart reports whether entry i is a total that the deadline keeps out of the sum. The sum does not say
// who made its increments, nor what each of them knew. So a total that raced the deadline waits for a renewal
// that has seen it, and none joins once the time is over, since they may then be listed by writer.
// Nor does one join while its counter is a conflict: see counter_beaten.go.
func (f *folder) staysApart(l *incarnation, i int) bool {
	e := &f.entries[i]
	switch {
	case e.Kind != Shard || e.Writer == 0:
		return false
	case l.cleared || f.isBeaten(e.Path):
		return true
	case f.term.deadline == 0:
		return false
	case f.term.deadline <= f.at.Time:
		return true
	}
	if i < f.due.lo || i >= f.due.hi {
		lo, hi := fieldAround(f.entries, i)
		f.due = dueInField{lo, hi, f.dueIncrements(f.accountedFor(lo, hi), lo, hi, f.term.deadline)}
	}
	return f.due.leaves(e).count > 0
}

// dueInField is the increments, in the field from lo to hi, that are due or have been taken.
type dueInField struct {
	lo, hi int
	sighting
}

// dueAfterFold is one sighting of all that is known to be due in the field from lo to hi. It includes the
// totals that are joining the sum, since nothing else will say who made those, or what they knew.
func (f *folder) dueAfterFold(lo, hi int, summed sighting) (v sighting) {
	deadline := cmp.Or(f.term.deadline, math.MaxInt64) // the cut may lack one that the writers saw, or will
	// What sets have taken is included, as two amounts of one sum cannot be united later.
	v = f.unite(lo, hi, func(i int) bool { return f.isDueBy(i, deadline) || f.inForce(i) && f.entries[i].Kind != Due })
	for i := lo; i < hi; i++ {
		e := &f.entries[i]
		if f.isDueBy(i, deadline) {
			v.deadline = max(v.deadline, sightingOf(e).deadline)
		}
		// A retry's shard never joins, nor a beaten one, and a series may be held up. But their writer's next Expiry may now take the place of their own.
		mayStayOut := e.Kind == Shard && e.Guarded && f.isLive(i) && (f.copies.of(e) != nil || inSeries(e) || f.isBeaten(e.Path)) && v.of(e).count == 0
		if !mayStayOut && (e.Kind != Shard || summed.of(e).count <= v.of(e).count) {
			continue
		}
		if known := f.deadlineKnownTo(e, deadline, v.of(e).count); known != 0 {
			v.raise(readingOf(e))
			v.deadline = max(v.deadline, known)
		}
	}
	return v
}
