package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A deadline is a delete that has yet to take effect. If it raced a batch with a condition, it would
// quarantine one part of that batch when it passed. Verdicts cannot go by the time of day, so the
// rules in txn_ends.go apply from the moment that the deadline is set.
//
// This file has what the two writers say: the batch how long it took each document to live, and
// the Expiry which transactions it saw. What the replay makes of that is in deadline_shortening.go.

// lifespan is how long a batch with a condition takes one of its documents to live.
type lifespan struct {
	incarnations []clock.Dot // that make up the document
	exclusive    bool        // a claim created it, so it merges with no other
	// setBy has the place, the time and the deadline of the Expiry that governs it. It is zero if there is none.
	setBy lapse
	// gone covers the changes that set deadlines on the key's other documents, which the writer saw ended or lost.
	gone witness
}

// isShortenedBy reports whether an Expiry would make the document expire sooner than the batch knows.
func (l *lifespan) isShortenedBy(e *Entry, batch clock.Dot) bool {
	t := lifetimeOf(e)
	if !t.endsBefore(l.setBy.deadline) {
		return false
	}
	if t.ttl == borrowedTTL {
		return slices.Contains(l.incarnations, e.Incarnation) && !t.sawStanding(batch) && !l.gone.sawStanding(e.Dot())
	}
	return !t.knewOf(e, batch) && (slices.Contains(l.incarnations, e.Incarnation) || !l.gone.sawStanding(e.Dot()))
}

// endsBefore takes a deadline of zero for none.
func (t *lifetime) endsBefore(deadline int64) bool {
	return t.deadline != 0 && (deadline == 0 || t.deadline < deadline)
}

// knewOf reports whether the writer of its Expiry had seen a batch.
func (t *lifetime) knewOf(e *Entry, batch clock.Dot) bool {
	return t.sawStanding(batch) || e.Writer == batch.Writer && e.Seq >= batch.Seq
}

// expiry returns as much of the governing entry as [later] needs, or nil.
func (l *lifespan) expiry() *Entry {
	if l.setBy.setBy == (clock.Dot{}) {
		return nil
	}
	return &Entry{Kind: Expiry, Writer: l.setBy.setBy.Writer, Seq: l.setBy.setBy.Seq, Time: l.setBy.setAt}
}

// noteLifespan brings [part.lifespan] up to date with an edit that leaves a document.
func (ed *editor) noteLifespan() {
	d := ed.draft
	d.lifespan = lifespan{incarnations: []clock.Dot{ed.into}, exclusive: ed.isExclusive()}
	d.restsOn = d.restsOn[:0]
	if ed.Exists() {
		d.lifespan.incarnations = nil
		for _, l := range ed.roots {
			d.lifespan.incarnations = append(d.lifespan.incarnations, l.id)
		}
	}
	setBy := ed.latestExpiry()
	if own := slices.IndexFunc(ed.out, func(e Entry) bool { return e.Kind == Expiry }); own >= 0 {
		setBy = &ed.out[own]
	} else if setBy != nil { // a replica that lacked it would go by an earlier deadline
		ed.restOnLater(setBy, anyVerdict)
		ed.restOnLater(ed.incarnation(setBy.Incarnation).created, anyVerdict)
	}
	if setBy != nil {
		d.lifespan.setBy = lapse{incarnation: setBy.Incarnation, setBy: setBy.Dot(), setAt: setBy.Time, deadline: setBy.Deadline()}
	}
	if !d.lifespan.exclusive {
		ed.noteGoneDeadlines()
	}
}

// holdOnToTheDeadline is for a batch that edits one of several merged creations, and goes by a deadline that lies in another.
// A delete of that one alone would bring an earlier deadline back. So the batch touches it too, and then falls to such a delete.
func (ed *editor) holdOnToTheDeadline() {
	c, setBy := ed.change, ed.latestExpiry()
	if !c.claims || ed.draft.is(settles) || setBy == nil || setBy.Incarnation == ed.into || !ed.isRoot(setBy.Incarnation) {
		return
	}
	for hidden := range ed.expiriesIn(ed.roots) {
		if hidden.Incarnation != setBy.Incarnation && outlasts(setBy, endOfLife(hidden)) {
			if c.borrowsADeadline = true; c.spansKeys {
				ed.acceptDeadlineIn(ed.incarnation(setBy.Incarnation))
			}
			return
		}
	}
}

// noteGoneDeadlines fills in [lifespan.gone].
func (ed *editor) noteGoneDeadlines() {
	s, span := ed.found, &ed.draft.lifespan
	var named []clock.WriterID // a writer's earlier creations were gone when it made its last
	for k := range slices.Backward(s.incarnations) {
		l := &s.incarnations[k]
		if slices.Contains(span.incarnations, l.id) || l.isExclusive() {
			continue
		}
		hasDeadline := false
		for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
			switch e := &s.entries[i]; {
			case e.Deadline() == 0 || s.status[i].verdict == Falls:
			case l.fate == orphaned || s.status[i].verdict == Waits:
				span.gone.missed = append(span.gone.missed, e.Dot())
			default:
				span.gone.saw, hasDeadline = raise(span.gone.saw, e.Dot()), true
			}
		}
		if hasDeadline && l.created != nil && !slices.Contains(named, l.id.Writer) {
			named = append(named, l.id.Writer)
			ed.restOnItsAbsence(l)
		}
	}
	ed.noteBorrowed()
	span.gone.tidy()
}

// restOnItsAbsence makes a batch fall if a verdict brings back an incarnation, and with it a deadline.
func (ed *editor) restOnItsAbsence(l *incarnation) {
	s := ed.found
	if s.mayYetStand(l.createdAt) && !s.isRetried(l) {
		ed.restOnLater(l.created, mustFall)
	} else if l.provisional && !l.cleared && !ed.mayComeBackHarmlessly(l) {
		for end := range s.ends(l) {
			ed.restOnLater(end, mustStand)
		}
	}
}

// mayComeBackHarmlessly reports whether the edit's own deadline speaks of a hidden incarnation, and is the earliest there.
// It must be the only one of its writer's that can come back, since it stands for those.
func (ed *editor) mayComeBackHarmlessly(l *incarnation) bool {
	s := ed.found
	own := slices.IndexFunc(ed.out, func(e Entry) bool { return e.Kind == Expiry && slices.Contains(lifetimeOf(&e).hidden, l.id) })
	if own < 0 {
		return false
	}
	for e := range s.expiriesIn([]*incarnation{l}) {
		if endOfLife(e) < ed.out[own].Deadline() {
			return false
		}
	}
	return !slices.ContainsFunc(s.incarnations, func(other incarnation) bool {
		return other.id != l.id && other.id.Writer == l.id.Writer && (other.provisional || s.mayYetStand(other.createdAt))
	})
}

// restOnLater is [Change.dependOn], if the write turns out to have several keys.
func (ed *editor) restOnLater(e *Entry, needs need) {
	if e == nil {
		return
	}
	if d, needed := ed.change.dependencyOn(ed.found, e, needs); needed {
		ed.draft.restsOn = append(ed.draft.restsOn, d)
	}
}

func (l *incarnation) isExclusive() bool { return l.created != nil && l.created.Value == exclusive }

// isExclusive reports whether a claim made the incarnation that takes the edit's values.
func (ed *editor) isExclusive() bool {
	if ed.Exists() {
		return ed.incarnation(ed.into).isExclusive()
	}
	return slices.ContainsFunc(ed.out, func(e Entry) bool { return e.Kind == Create && e.Value == exclusive })
}

// witnessOfDeadline is what an Expiry must say of the transactions that it could otherwise fell.
func (ed *editor) witnessOfDeadline(deadline int64, isExclusive bool) witness {
	s := ed.found
	mayMerge := func(id clock.Dot) bool {
		l := s.incarnation(id) // a cache may have dropped it, and kept its claims
		return id == ed.into || !isExclusive && (l == nil || !l.isExclusive())
	}
	var w witness
	for i := 0; i < len(s.entries) && (s.guarded || ed.change.claims); i++ {
		e := &s.entries[i]
		in := e.Incarnation
		if e.Kind == Claim {
			in = holderOf(e).incarnation
		}
		if !e.Guarded && (e.Kind != Seal || !ed.change.claims) || e.Writer == ed.by.Writer || !mayMerge(in) {
			continue
		}
		// A key may have thousands of lost renewals, and the next has no need to name them.
		if accepted := s.acceptedBy(e, in); s.inForce(i) || accepted == 0 || accepted > deadline {
			w.note(s, i)
		}
	}
	w.tidy()
	return w
}

// shortenedBatches lists, in order, the document's transactions that have fallen to a deadline.
func (s *State) shortenedBatches() (batches []clock.Dot) {
	for _, g := range s.guards.list {
		if g.verdict == Falls && s.outlook.Shortened(g.id) {
			batches = append(batches, g.id)
		}
	}
	slices.SortFunc(batches, clock.Dot.Compare)
	return batches
}

// acceptedBy is the deadline that a guarded entry's transaction left an incarnation with, or zero.
func (s *State) acceptedBy(e *Entry, incarnation clock.Dot) int64 {
	if i, found := s.lifetimeBeside(e, incarnation); found {
		return lifetimeOf(&s.entries[i]).deadline
	}
	return 0
}

// lifetimeBeside finds the Expiry, or else the Touch, that a guarded entry's transaction wrote in an incarnation.
func (s *State) lifetimeBeside(e *Entry, incarnation clock.Dot) (i int, found bool) {
	for _, kind := range [...]Kind{Expiry, Touch} {
		if i, found = s.slot(&Entry{Incarnation: incarnation, Kind: kind, Writer: e.Writer, Tag: e.Tag}); found {
			break
		}
	}
	return i, found
}

// lastTraces returns each writer's last deadline in a dead plain incarnation, and an entry of its last
// undecided transaction in one. A cache must keep those, as a new write may have to say that it saw them.
func (s *State) lastTraces() []*Entry {
	var deadlines, undecided []*Entry
	for _, l := range s.incarnations {
		for i := l.lo; i < l.hi && l.fate == deleted && !l.isExclusive(); i++ {
			if s.entries[i].Deadline() != 0 && s.inForce(i) {
				deadlines = keepLatest(deadlines, &s.entries[i])
			}
			if s.status[i].mayFall && s.inForce(i) {
				undecided = keepLatest(undecided, &s.entries[i])
			}
		}
	}
	return append(deadlines, undecided...)
}

// withoutSpentWitness drops an Expiry's witness once all that it names has been decided.
func (f *folder) withoutSpentWitness(e Entry) Entry {
	if t := lifetimeOf(&e); len(t.saw)+len(t.felled) > 0 && !f.waiting && allKnown(t.saw, f.at) && allKnown(t.felled, f.at) {
		t.witness, t.felled = witness{}, nil
		e.Value = t.encode()
	}
	return e
}
