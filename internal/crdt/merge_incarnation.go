package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// An incarnation is one creation of a document and all that was written into it.
// Deleting a key and creating it again starts a new one. Values in a standing incarnation
// make up the document. Values in any other are quarantined, unless whatever ended it had seen them.

// fate is what has become of an incarnation.
type fate uint8

const (
	// An orphaned incarnation waits for its creation to arrive, or to be judged.
	orphaned fate = iota
	standing
	deleted
	// A lost incarnation was a claim that fell, or a plain creation that met a claim.
	lost
)

// incarnation is the entries that share one Incarnation.
type incarnation struct {
	id      clock.Dot
	lo, hi  int    // its entries
	created *Entry // nil before the creation arrives, and after a fold forgets it
	// createdAt is its position. It is the first Create, unless a backer's is firmer: see merge_backing.go.
	createdAt int
	first     *Entry
	// fell says that it is lost only because all of those fell, and wasVacant that an epoch found it so.
	fell, wasVacant bool
	fate            fate
	// provisional says that only transactions have ended it, so it may stand again.
	provisional bool
	// justExpired says that the fold in hand has ended it. So that is not why any claim on it fell.
	justExpired bool
	// ranOutAlone says the same of one that only plain writes had cleared away.
	ranOutAlone bool
	// hasEpitaph says that an earlier fold ended it by its deadline, and that nothing has cast doubt on that.
	hasEpitaph bool
	// cleared says that it is deleted only by clearings, and takenOver that one of those can never be void.
	cleared, takenOver bool
	// over is the term that it has come to the end of, if it has been cleared, has an epitaph or is read as expired.
	over *term
	// expiry is the Expiry that it goes by, if the key has clearings. That may lie in another, with which it had merged.
	expiry *Entry
}

// exclusive is the Value of a Create that a claim made. Plain creations of one key
// merge with each other, but not with such a one.
const exclusive = "x"

// ending is the detail of an End.
type ending struct {
	claimed bool // the edit was conditional
	expired bool // the document's time had run out
	// clears says that it is a clearing, which takes nothing: see deadline_clearing.go. One that takesOver is never
	// void. One that deletes was left by a delete, and not on the way to a new document.
	clears, takesOver, deletes bool
	setBy                      clock.Dot // in a clearing, the change whose deadline it went by
	// borrowed says that this lies in another incarnation. SetAt and deadline are then its own: see deadline_borrowed.go.
	borrowed        bool
	setAt, deadline int64
	// contested says that the writer of a clearing saw another creation contest that deadline: see [editor.keepContests].
	contested bool
	// losers has, in a clearing, each writer's last plain creation that was seen to have lost. Those contest nothing while they stay so.
	losers []clock.Dot
	// keepsOut says that its writer held the incarnation as lost, and deleted a document that it could merge with: see [editor.keepOut].
	keepsOut bool
	// unshown lists changes that the writer held but did not show, because their
	// transactions waited or had fallen. The End's causal context does not replace those.
	// In a takeover it has each writer's last transaction that had lost there already.
	unshown []clock.Dot
	witness
	// took lists the retries whose copies its writer was shown there: see retry_twins.go.
	took []clock.Dot
}

// isPlainDelete reports whether a client asked for the End, and with no condition.
func (d ending) isPlainDelete() bool { return !d.claimed && (d.deletes || !d.clears) }

// flags lists the ending's bits, lowest first.
func (d *ending) flags() [8]*bool {
	return [...]*bool{&d.claimed, &d.expired, &d.clears, &d.takesOver, &d.deletes, &d.contested, &d.keepsOut, &d.borrowed}
}

func (d ending) encode() string {
	var bits byte
	for i, set := range d.flags() {
		if *set {
			bits |= 1 << i
		}
	}
	if bits == 0 && len(d.unshown)+len(d.saw)+len(d.took) == 0 {
		return ""
	}
	b := clock.AppendDots([]byte{bits}, d.unshown)
	if d.clears {
		b = clock.AppendDots(d.setBy.Append(b), d.losers)
	}
	if d.borrowed {
		b = wire.AppendVarint(wire.AppendVarint(b, d.setAt), d.deadline)
	}
	if len(d.saw)+len(d.took) > 0 {
		b = clock.AppendDots(clock.AppendDots(b, d.saw), d.missed)
	}
	if len(d.took) > 0 {
		b = clock.AppendDots(b, d.took)
	}
	return string(b)
}

func endingOf(e *Entry) (d ending) {
	if e.Value == "" {
		return d
	}
	r := wire.NewReader(e.Value)
	bits := r.Byte()
	for i, set := range d.flags() {
		*set = bits&(1<<i) != 0
	}
	d.unshown = clock.ReadDots(r)
	if d.clears {
		d.setBy, d.losers = clock.ReadDot(r), clock.ReadDots(r)
	}
	if d.borrowed {
		d.setAt, d.deadline = r.Varint(), r.Varint()
	}
	if r.Len() > 0 {
		d.saw, d.missed = clock.ReadDots(r), clock.ReadDots(r)
	}
	if r.Len() > 0 {
		d.took = clock.ReadDots(r)
	}
	return d
}

// spares reports whether a tombstone that covers an entry leaves it alone, or an earlier one
// of its writer's. Such an entry must not be pruned, since it may be what hides that one.
func spares(tombstone, e *Entry) bool {
	isEarlier := func(d clock.Dot) bool { return d.Writer == e.Writer && d.Seq <= e.Seq }
	return tombstone.Kind == End && slices.ContainsFunc(endingOf(tombstone).unshown, isEarlier)
}

// isContent reports whether entries of this kind are something that a client wrote,
// which a delete either takes away or quarantines. Increments have their own rules.
func (k Kind) isContent() bool {
	return k == Create || k == Touch || k == Expiry || k == Value || k == Object
}

// weighIncarnation applies the causal contexts of the entries from lo to hi, and adds their incarnation.
func (s *State) weighIncarnation(lo, hi int) {
	l := incarnation{id: s.entries[lo].Incarnation, lo: lo, hi: hi}
	for i := lo; i < hi; {
		end := fieldEnd(s.entries, i)
		if end-i > 1 && s.entries[i].Path != "" {
			s.applyContexts(i, end)
		}
		i = end
	}
	s.chooseCreation(&l)
	var ended, endedForGood, keptOutForGood, foundLost, sawLost bool
	for i := lo; i < hi && s.entries[i].Kind <= Lost; i++ {
		switch e := &s.entries[i]; {
		case e.Kind == Create:
		case isClearing(e):
			s.clears = true
		case keepsOut(e): // while it is lost, that stays the reason
			s.applyEnd(&l, i)
			ended, keptOutForGood = ended || s.inForce(i), keptOutForGood || s.inForce(i) && !s.status[i].mayFall
		case e.Kind == End:
			s.applyEnd(&l, i)
			withCreation := e.Guarded && l.isByItsCreator(e)
			ended = ended || s.inForce(i)
			endedForGood = endedForGood || !s.status[i].mayFall || withCreation && s.inForce(i)
		case s.inForce(i):
			foundLost = foundLost || e.Writer == 0
			sawLost = true
		}
	}
	// A writer's word that a creation lost is overruled by an epoch in which it stood.
	final := (l.created == nil || !l.created.Guarded) && s.outlook.Committed(l.creation())
	switch {
	case foundLost:
		l.fate = lost
	case endedForGood:
		l.fate = deleted
	case sawLost && !final:
		l.fate = lost
	case l.created == nil && l.wasVacant:
		l.fate, l.fell = lost, true
	case l.created == nil && s.outlook.Covers(l.id):
		l.fate = deleted // only an incarnation that has ended is ever forgotten
	case l.created == nil || s.status[l.createdAt].verdict == Waits:
		l.fate = orphaned
	case s.status[l.createdAt].verdict == Falls:
		l.fate, l.fell = lost, true
	case ended:
		l.fate, l.provisional = deleted, !keptOutForGood
	default:
		l.fate = standing
	}
	s.incarnations = append(s.incarnations, l)
}

// sweptAway is the Value of a fold's Lost entry for which [State.wasSweptAway] held.
const sweptAway = "d"

// wasSweptAway reports whether a lost incarnation was not beaten by a claim after all, and so is listed as deleted.
//
// It may hold part of a conditional write that stands. Then it is out only because it was losing
// when its key was deleted or expired, or when an operator settled its entry. Or it may have
// stood in an epoch, and damage has destroyed the delete that ended it: see [State.chooseRoots].
func (s *State) wasSweptAway(l *incarnation) bool {
	// If that epoch had the winner too, it had taken the winner for expired, which has come back.
	if s.stoodInAnEpoch(l) && !slices.ContainsFunc(s.roots, s.stoodInAnEpoch) {
		return true
	}
	for i := l.lo; i < l.hi; i++ {
		e, st := &s.entries[i], s.status[i]
		if keepsOut(e) || isClearing(e) && l.created != nil && s.status[l.createdAt].verdict == Falls { // see [editor.takeOverLost]
			continue
		}
		if e.Kind == Lost && e.Value == sweptAway || e.Kind != Lost && e.Kind != Taken && st.mayFall && s.inForce(i) && !s.guards.list[st.guard].settling {
			return true
		}
	}
	return false
}

// stoodInAnEpoch reports whether an epoch holds an incarnation's creation, and did not find that it lost.
func (s *State) stoodInAnEpoch(l *incarnation) bool {
	_, foundLost := s.slot(&Entry{Incarnation: l.id, Kind: Lost})
	return l.created != nil && !l.created.Guarded && s.outlook.Committed(l.creation()) && !foundLost
}

// applyEnd replaces the values that the End at i saw.
func (s *State) applyEnd(l *incarnation, i int) {
	end := &s.entries[i]
	unshown := endingOf(end).unshown
	for j := l.lo; j < l.hi; j++ {
		e := &s.entries[j]
		switch {
		case !e.Kind.isContent() || !covers(end.CausalContext, e.Dot()) || slices.Contains(unshown, e.Dot()):
		case together(end, e):
			s.wearDown(j, removed)
		case !s.inForce(i) || !s.inForce(j):
		case end.Guarded:
			s.wearDown(j, shadowed)
		default:
			s.wearDown(j, removed)
		}
	}
}

// chooseRoots lets an exclusive incarnation oust the others that stand. There are two only
// if damage has destroyed the delete between them, and then the later must win.
func (s *State) chooseRoots() {
	winner := -1
	for i := range s.incarnations {
		l := &s.incarnations[i]
		if l.fate == standing && l.created.Value == exclusive && (winner < 0 || later(l.created, s.incarnations[winner].created)) {
			winner = i
		}
	}
	for i := range s.incarnations {
		switch l := &s.incarnations[i]; {
		case l.fate != standing:
		case winner < 0 || i == winner:
			s.roots = append(s.roots, l)
		default:
			l.fate = lost
		}
	}
}

func (s *State) incarnation(id clock.Dot) *incarnation {
	i, found := slices.BinarySearchFunc(s.incarnations, id, func(l incarnation, id clock.Dot) int { return l.id.Compare(id) })
	if !found {
		return nil
	}
	return &s.incarnations[i]
}

// isRoot reports whether an incarnation is one of those that make up the document.
func (s *State) isRoot(id clock.Dot) bool {
	return slices.ContainsFunc(s.roots, func(l *incarnation) bool { return l.id == id })
}

// firmestEnds returns an incarnation's Ends that cannot fall, or if there are none, all that are in force.
func (s *State) firmestEnds(l *incarnation) []*Entry {
	var firm []*Entry
	for i := l.lo; i < l.hi && s.entries[i].Kind <= End; i++ {
		if s.entries[i].Kind == End && !s.status[i].mayFall && !s.status[i].void {
			firm = append(firm, &s.entries[i])
		}
	}
	if firm == nil {
		return slices.Collect(s.ends(l))
	}
	return firm
}

// ends yields the Ends of an incarnation that are in force, and not void.
func (s *State) ends(l *incarnation) func(yield func(*Entry) bool) {
	return func(yield func(*Entry) bool) {
		for i := l.lo; i < l.hi && s.entries[i].Kind <= End; i++ {
			if s.entries[i].Kind == End && s.inForce(i) && !s.status[i].void && !yield(&s.entries[i]) {
				return
			}
		}
	}
}
