package crdt

import (
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A write that finds a document expired must put another in its place. But its depot may have
// missed a renewal, or have a fast clock. So it leaves only a clearing: an End that takes
// nothing, and says that the incarnation had expired by the End's Time.
//
// A clearing holds if the deadline that the incarnation really has bears it out. The incarnation
// is then hidden like any that has expired, until a fold ends it. Otherwise the clearing is void.
// The old document stands, and the new one meets it as any concurrent creation would. See deadline_clearing_trial.go.
//
// A write with a condition cannot leave that open, or two claims could hold one key. So it takes
// the incarnation over: its clearing is never void, and instead the write falls if an epoch
// knows better, or a rebuttal does. If it beats a renewal that no epoch holds, all of the old document is listed.

// present is the bounds on the time of day, as far as a reader or a fold knows it.
type present struct{ earliest, latest int64 }

// anyTime is the present of those who do not ask what shows now.
var anyTime = present{math.MinInt64, math.MaxInt64}

// belies reports whether a write that found a deadline passed must have had a fast clock.
func (p present) belies(clearing *Entry, deadline int64) bool {
	return deadline > p.earliest && clearing.Time-clockSlack > p.latest
}

func isClearing(e *Entry) bool { return e.Kind == End && endingOf(e).clears }

// clearings yields the positions of an incarnation's clearings that are in force, void or not.
func (s *State) clearings(l *incarnation) func(yield func(int) bool) {
	return func(yield func(int) bool) {
		for i := l.lo; i < l.hi && s.entries[i].Kind <= End; i++ {
			if isClearing(&s.entries[i]) && s.inForce(i) && !yield(i) {
				return
			}
		}
	}
}

// voidClearings lists the changes that have cleared the document away to no effect.
func (s *State) voidClearings() (changes []clock.Dot) {
	for _, l := range s.roots {
		for at := range s.clearings(l) {
			if d := s.entries[at].Dot(); !slices.Contains(changes, d) {
				changes = append(changes, d)
			}
		}
	}
	return changes
}

// lastingRoot is the incarnation that takes a write's values. It passes over one whose clearing is void only by
// this writer's clock. If that is slow, the values would go with that incarnation, and those that they replace too.
func (s *State) lastingRoot() *incarnation {
	for _, l := range s.roots {
		mayBeCleared := false
		for at := range s.clearings(l) {
			// The document's deadline may be that of the creation which took this one's place.
			mayBeCleared = mayBeCleared || min(endOfLife(s.latestExpiry()), endOfLife(l.expiry)) <= s.entries[at].Time
		}
		if !mayBeCleared {
			return l
		}
	}
	return s.roots[0]
}

// mayStandAgain reports whether only a clearing that may yet prove void keeps an incarnation from standing.
func (l *incarnation) mayStandAgain() bool { return l.cleared && !l.takenOver }

// isClearedByAnothersDeadline reports whether a cleared incarnation goes by an Expiry that lies in another. It may
// do so only because a void clearing relied on that, so a fold that leaves it unended must leave those too.
func (l *incarnation) isClearedByAnothersDeadline() bool {
	return l.cleared && l.expiry != nil && l.expiry.Incarnation != l.id
}

// mayBeRevived reports whether an older document may yet turn out not to have expired, and merge with this one or oust it.
func (s *State) mayBeRevived() bool {
	return s.clears && slices.ContainsFunc(s.incarnations, func(l incarnation) bool { return l.mayStandAgain() })
}

// clear writes a clearing for an incarnation that the writer finds expired.
func (ed *editor) clear(l *incarnation, detail ending) {
	detail.takesOver = detail.takesOver || ed.change.claims && !ed.draft.is(settles)
	ed.emit(ed.clearing(l, detail))
}

// clearing returns such an entry, and makes the write wait for what it goes by.
func (ed *editor) clearing(l *incarnation, detail ending) Entry {
	c, setBy := ed.change, l.over.setBy
	detail.expired, detail.clears = true, true
	detail.setBy, detail.contested = setBy.Dot(), ed.found.isContestedByAnother(l)
	detail.losers = ed.found.losersBeside(l)
	needs := anyVerdict
	if detail.takesOver {
		needs, detail.witness = mustStand, ed.witnessOf(l)
		for i := l.lo; i < l.hi && !ed.isBeforeFormat10(); i++ {
			if ed.mayYetStand(i) {
				detail.unshown = raise(detail.unshown, ed.entries[i].Dot())
			}
		}
		if ed.draft.flags |= hasLapses; ed.by.Checked {
			ed.draft.flags |= clockChecked
		}
		ed.draft.lapses = append(ed.draft.lapses, lapse{incarnation: l.id, setBy: setBy.Dot(), setAt: setBy.Time, deadline: l.over.deadline})
	}
	var slot uint64
	if !detail.takesOver && ed.borrows(l) {
		slot, detail.witness = uint64(ed.by.Seq), lifetimeOf(setBy).witness
		detail.borrowed, detail.setAt, detail.deadline = true, setBy.Time, l.over.deadline
	}
	c.dependOn(ed.State, setBy, needs) // without it, the clearing would seem void
	c.dependOn(ed.State, l.created, anyVerdict)
	c.waits = true
	// Another depot's clock may have been the first to pass the deadline.
	return Entry{Incarnation: l.id, Kind: End, Writer: ed.by.Writer, Tag: slot, Seq: ed.by.Seq, Time: max(ed.by.Time, l.over.deadline), Value: detail.encode()}
}

// keepCleared makes sure that an expired document does not oust a later one, should the transaction that cleared it away fall.
func (ed *editor) keepCleared(l *incarnation) {
	if l.cleared && l.provisional && !l.over.overruled && !ed.change.claims {
		ed.clear(l, ending{})
	}
}

// takeOverCleared makes a write with a condition rest on the expiry of the documents that plain
// writes have cleared away before it. Otherwise it would stand beside the claims on one that came back.
//
// An edit that backs the next document has no need of that, if the two would merge.
func (ed *editor) takeOverCleared(backs bool) {
	var named []clock.WriterID // the takeover of a writer's last incarnation rests on those of its earlier ones
	for k := len(ed.incarnations) - 1; k >= 0 && ed.clears; k-- {
		l := &ed.incarnations[k]
		if l.mayStandAgain() {
			ed.clear(l, ending{})
		} else if l.fate == lost && l.isExclusive() && ed.mayYetStand(l.createdAt) && !ed.draft.is(settles) {
			ed.takeOverLost(l)
		}
		if !l.takenOver || backs && ed.wouldMergeAgain(l) || slices.Contains(named, l.id.Writer) && !ed.outlook.Committed(l.id) {
			continue
		}
		named = append(named, l.id.Writer)
		for end := range ed.ends(l) {
			if endingOf(end).takesOver && ed.endedPlainly(l) {
				ed.change.dependOn(ed.State, end, mustStand)
			}
		}
	}
}

// takeOverLost does so for a hold that has lost, and that a plain write has cleared away. The record
// calls it dead. If it stood after all and had been renewed, it would otherwise stand beside this write.
func (ed *editor) takeOverLost(l *incarnation) {
	var clearing *Entry
	for at := range ed.clearings(l) {
		if clearing = &ed.entries[at]; endingOf(clearing).takesOver {
			return
		}
	}
	for i := l.lo; clearing != nil && i < l.hi && ed.entries[i].Kind <= Expiry; i++ {
		if e := &ed.entries[i]; e.Kind == Expiry && e.Dot() == endingOf(clearing).setBy {
			ed.draft.flags |= hasLapses
			ed.draft.lapses = append(ed.draft.lapses, lapse{incarnation: l.id, setBy: e.Dot(), setAt: e.Time, deadline: e.Deadline()})
			ed.change.dependOn(ed.State, clearing, anyVerdict)
			detail := ending{expired: true, clears: true, takesOver: true, setBy: e.Dot(), witness: ed.witnessOf(l)}
			ed.emit(Entry{Incarnation: l.id, Kind: End, Time: max(ed.by.Time, clearing.Time), Value: detail.encode()})
		}
	}
}

// lapse is an incarnation that a transaction takes over, and the Expiry that it goes by.
type lapse struct {
	incarnation, setBy clock.Dot
	setAt, deadline    int64
}

// deadlines is what a snapshot says of a key's expiry, as far as a [Replay] cares.
type deadlines struct {
	standing []clock.Dot // its incarnations
	setters  []clock.Dot // the changes whose Expiry entries have not fallen
	inForce  []Entry     // the standing incarnations' Expiry entries
}

func (s *State) deadlines() (d deadlines) {
	for _, l := range s.roots {
		d.standing = append(d.standing, l.id)
	}
	for i := range s.entries {
		if e := &s.entries[i]; e.Kind == Expiry && s.status[i].verdict != Falls {
			d.setters = append(d.setters, e.Dot())
		}
	}
	for e := range s.expiriesIn(s.roots) {
		// A copy of the value, or it would keep a whole block in memory.
		d.inForce = append(d.inForce, Entry{Incarnation: e.Incarnation, Kind: Expiry, Writer: e.Writer, Seq: e.Seq, Time: e.Time, Value: lifetimeOf(e).encode()})
	}
	return d
}

// refutes reports whether the snapshot has the incarnation alive, since its deadline was renewed, lifted or lost.
// Dead is [part.dead]: a renewal goes with the creation that it lies in, if that is deleted alone.
func (d *deadlines) refutes(x lapse, dead []clock.Dot, cut clock.Vector) bool {
	relied := &Entry{Kind: Expiry, Writer: x.setBy.Writer, Seq: x.setBy.Seq, Time: x.setAt}
	renews := func(e Entry) bool {
		governs := e.Incarnation == x.incarnation || slices.Contains(lifetimeOf(&e).incarnations, x.incarnation) && !covers(dead, e.Incarnation)
		return governs && e.Dot() != x.setBy && later(&e, relied)
	}
	lost := cut.Covers(x.setBy) && !slices.Contains(d.setters, x.setBy)
	return slices.Contains(d.standing, x.incarnation) && (lost || slices.ContainsFunc(d.inForce, renews))
}

func (p *part) takesOver(incarnation clock.Dot) bool {
	return slices.ContainsFunc(p.lapses, func(x lapse) bool { return x.incarnation == incarnation })
}

// takesOverAllOf reports whether a part takes over every creation of the document that a claim was made on.
func (p *part) takesOverAllOf(h holder) bool {
	return p.takesOver(h.incarnation) && !slices.ContainsFunc(h.found, func(id clock.Dot) bool { return !p.takesOver(id) })
}

// goesWithItsDocument reports whether a takeover may pass a claim that it has not seen. That is then listed, if it was a renewal.
func (r *Replay) goesWithItsDocument(p *part, h holder) bool {
	return p.takesOverAllOf(h) && !r.cut.Covers(h.dot)
}

// tookOverTooSoon reports whether a part of a transaction took a live document for expired.
func (r *Replay) tookOverTooSoon(id clock.Dot, p *part) bool {
	isRefuted := func(x lapse) bool { return p.base.deadlines.refutes(x, p.dead, r.cut) }
	return len(p.lapses) > 0 && (r.has(rebuttedList+dotKey(id)) || slices.ContainsFunc(p.lapses, isRefuted))
}
