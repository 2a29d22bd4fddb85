package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// A retry that waits or has fallen takes nothing out of quarantine, so as a rule its originals are
// still listed, or show. Its copies are then dormant. But it was acknowledged, so a copy is listed
// in its turn if the original is not here, or if a discard that knew nothing of the retry has taken that.
// Such a copy is *stranded*. A snapshot keeps a fallen retry for as long as any copy is one or the other.

// unstood is an entry of such a retry that is of some use yet.
type unstood struct {
	stranded   bool
	added      amount // of a Shard, and which increments those are
	increments []parcel
}

// strandedCopies returns the dormant and stranded entries, by position.
func (s *State) strandedCopies() map[int]unstood {
	if !slices.ContainsFunc(s.copies.settles, func(by *retried) bool { return !by.stands && len(by.notes) > 0 }) {
		return nil
	}
	found, retries := map[int]unstood{}, map[clock.Dot]unstood{}
	listed, listedIncrements := map[original]bool{}, map[Path][]parcel{}
	for _, c := range s.copies.list {
		if c.by.stands || c.handedOver || s.status[c.by.at].wear != live || c.form != formAbsent && (c.at < 0 || s.status[c.at].wear != live) {
			continue
		}
		var u unstood
		var needed bool
		if c.form == formCount {
			u, needed = s.strandedIncrements(c, listedIncrements[c.path])
			listedIncrements[c.path] = append(listedIncrements[c.path], u.increments...)
		} else if u.stranded, needed = s.isStranded(c); u.stranded {
			u.stranded, listed[originOf(&c.note)] = !listed[originOf(&c.note)], true
		}
		if !needed {
			continue
		}
		retries[c.by.dot] = unstood{stranded: u.stranded || retries[c.by.dot].stranded}
		if c.at >= 0 {
			found[c.at] = u
		}
	}
	// The rest of a retry goes with its copies.
	for i := range s.entries {
		e := &s.entries[i]
		u, needed := retries[e.Dot()]
		if _, isCopy := found[i]; isCopy || !needed || !e.Guarded {
			continue
		}
		c := s.copies.of(e)
		removes := c != nil && c.form == formAbsent && (e.Kind == Removal || e.Kind == End)
		if removes || e.Kind == Expiry {
			found[i] = u
		} else if e.Kind == Settle || e.Kind == Shard {
			found[i] = unstood{}
		}
	}
	return found
}

// isStranded reports whether a copied value is, and whether it is at least dormant.
func (s *State) isStranded(c *copied) (stranded, needed bool) {
	if s.wasRemoved(&c.note) {
		return false, false
	}
	handedOver := false
	for _, twin := range s.copies.twins[originOf(&c.note)] {
		if twin.by.stands && !twin.handedOver {
			return false, s.isInSight(twin)
		}
		handedOver = handedOver || twin.by.stands
	}
	at := s.findOriginal(&c.note)
	if at >= 0 && !c.stranded && s.inForce(at) && s.hasRunItsCourse(&c.note, at) {
		return false, false
	}
	isHere := at >= 0 && s.status[at].wear == live
	if isHere {
		l := s.incarnation(s.entries[at].Incarnation)
		if isDue := l != nil && l.over != nil && s.inForce(at) && !s.outlives(l, &s.entries[at]); !isDue {
			return false, true
		}
	}
	if c.form == formObject && c.time == 0 && c.path != "" { // it only holds the others
		return false, false
	}
	stranded = !s.hasFallen(c) || c.stranded || handedOver || !s.outlook.Covers(c.origin) || !isHere && s.hasLostItsOriginal(c, at)
	return stranded, stranded || isHere
}

// hasLostItsOriginal reports whether a discard may be why a fallen copy's original, which is at i if anywhere, is not live.
func (s *State) hasLostItsOriginal(c *copied, i int) bool {
	if i >= 0 {
		return slices.ContainsFunc(s.copies.settles, func(by *retried) bool {
			knewOfIt := by.dot.Writer == c.by.dot.Writer && by.dot.Seq > c.by.dot.Seq && by.is(keepsClaimsDown)
			return s.discards(by, &s.entries[i]) && !knewOfIt
		})
	}
	// An epoch that decided the retry has said so, if it was. Only an earlier one can have dropped the original unremarked.
	isLate := s.outlook.Committed(c.origin) && s.guards.list[s.status[c.by.at].guard].lost == 0
	return isLate && !s.wasReplaced(&c.note, true) && (s.wasDiscarded(c.origin) || s.mayBeMissing(c, c.origin, c.lay))
}

// discards reports whether a discard takes an entry that is here.
func (s *State) discards(by *retried, e *Entry) bool {
	settle := &s.entries[by.at]
	inItsEntry := settle.Incarnation == e.Incarnation || e.Guarded && settle.Incarnation == txnGroup(e.txn())
	reaches := by.upto.Writer == e.Writer && e.Seq <= by.upto.Seq && !slices.Contains(by.unshown, e.Dot())
	return by.stands && settle.Tag != 0 && !by.is(retries|leavesValues) && inItsEntry && reaches
}

// withStranded writes into the Settle of a fallen retry which of its values are stranded for good.
func (f *folder) withStranded(settle Entry) Entry {
	d := wholeSettlingOf(&settle)
	for i := range d.notes {
		if n := &d.notes[i]; n.form != formCount && f.at.Covers(n.origin) {
			n.stranded, _ = f.isStranded(f.copies.byPlace[copyPlace{retry: settle.Dot(), path: n.path}])
		} else if n.form == formCount && !f.at.NewFormat.Before(epoch.Format10) {
			// These have been replaced. Once the fold has dropped their originals, they would seem to have been discarded.
			if _, needed := f.strandedIncrements(f.copies.byPlace[copyPlace{retry: settle.Dot(), path: n.path, counts: true}], nil); !needed {
				n.increments = nil
			}
		}
	}
	settle.Value = d.encode()
	return settle
}

// hasRunItsCourse reports whether an original that is in force, at i, can never be listed again. A fold then drops it.
func (s *State) hasRunItsCourse(n *note, i int) bool {
	if e := &s.entries[i]; !e.Kind.isContent() || n.path == "" && s.isRoot(e.Incarnation) && !s.expired {
		return true
	}
	placed := *n // a note on an entry with no fields does not say where that lay
	placed.lay = s.entries[i].Incarnation
	return s.status[i].wear != live && s.wasReplaced(&placed, false)
}

// findOriginal returns the entry that a note's copy was first made from, or -1.
// It finds none that [Prune] would drop, since a fold and some replicas lack those.
func (s *State) findOriginal(n *note) int {
	lo, hi := s.field(n.lay, n.path)
	if n.path == "" || n.form == formAbsent {
		lo, hi = 0, len(s.entries)
	}
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		if e.Dot() != n.origin || e.Kind >= Reset || e.Kind == Lost || n.path != "" && e.Path != n.path {
			continue
		}
		if e.Kind.class() != Value || !s.removedByItsWriter(i) {
			return i
		}
	}
	return -1
}

// wasReplaced reports whether some write or delete names a note's original. If its own writer's does, it may have been pruned.
func (s *State) wasReplaced(n *note, byItsWriter bool) bool {
	l := s.incarnation(n.lay)
	for i := 0; l != nil && i < l.hi-l.lo; i++ {
		e := &s.entries[l.lo+i]
		// The End of a fold that expires a document also names what had been discarded.
		deletes := e.Kind == End && e.Writer != 0 && covers(e.CausalContext, n.origin) &&
			(s.outlook.Format() == epoch.Format8 || !slices.Contains(endingOf(e).unshown, n.origin))
		names := deletes || e.Path == n.path && overwrites(e, n.origin)
		if names && s.inForce(l.lo+i) && (!byItsWriter || e.Writer == n.origin.Writer) {
			return true
		}
	}
	return false
}

// wasDiscarded reports whether a discard may have taken a change. A snapshot keeps only each writer's last, unless they had increments: see [folder.settles].
func (s *State) wasDiscarded(change clock.Dot) bool {
	return slices.ContainsFunc(s.copies.settles, func(by *retried) bool { return s.isDiscardUpTo(by, change) })
}

func (s *State) isDiscardUpTo(by *retried, change clock.Dot) bool {
	byAnOperator := s.entries[by.at].Tag != 0
	return by.stands && byAnOperator && !by.is(retries) && by.upto.Writer == change.Writer && change.Seq <= by.upto.Seq
}

// mayHaveDiscarded reports whether a Settle is the discard of an entry in which some increments lay.
func (s *State) mayHaveDiscarded(by *retried, pc parcel) bool {
	group := s.entries[by.at].Incarnation
	if group == pc.lay && s.isDiscardUpTo(by, clock.Dot{}) { // an epoch may have added them into the sum first
		return true
	}
	if !pc.isOfATotal() {
		return false
	}
	last := pc.upto.open[0]
	return (group == pc.lay || group == txnGroup(clock.Dot{Seq: clock.Seq(last.tag)})) && s.isDiscardUpTo(by, last.Dot)
}

// strandsIncrements reports whether a discard is why some are listed. Its entry may have shown none, as their writer had taken them away since.
func (f *folder) strandsIncrements(by *retried) bool {
	for _, u := range f.stranded {
		if slices.ContainsFunc(u.increments, func(pc parcel) bool { return f.mayHaveDiscarded(by, pc) }) {
			return true
		}
	}
	return false
}

// mayBeMissing reports whether an original may be absent without having landed. It may be on its
// way. Or it had raced a delete, and its discard has left no trace. A snapshot keeps every discard in a
// document that it has yet to end, so the fold that ends one can still tell, and must agree with its readers.
func (s *State) mayBeMissing(c *copied, origin, lay clock.Dot) bool {
	l := s.incarnation(lay)
	hasEnded := !s.isRoot(lay) && (l == nil || !l.justExpired)
	return !s.outlook.Covers(origin) || !c.by.is(mayHaveSeemedToLand) && hasEnded
}

// strandedIncrements is [State.isStranded] for increments, of which some are listed already.
func (s *State) strandedIncrements(c *copied, listed []parcel) (u unstood, needed bool) {
	var here, undiscarded []parcel
	for i, pc := range c.increments {
		if !slices.ContainsFunc(c.increments[:i], func(earlier parcel) bool { return earlier.lay == pc.lay }) {
			here, undiscarded = s.originalIncrements(here, undiscarded, pc.lay, c.path)
		}
	}
	cc := s.newCopiedCounter(s.copies.counters[c.path], here, undiscarded, listed)
	elsewhere, inSight := cc.set(listed), cc.set(here)
	for _, portion := range s.apportion(cc, elsewhere, func(twin *copied) bool { return !s.isHeldBack(twin) }) {
		inSight.add(portion)
	}
	elsewhere.add(inSight)
	missing := c.increments
	if s.hasFallen(c) {
		elsewhere.add(cc.set(undiscarded))
		missing = slices.DeleteFunc(slices.Clone(missing), func(pc parcel) bool {
			var last clock.Dot // zero for a sum
			if pc.isOfATotal() {
				last = pc.upto.open[0].Dot
			}
			wasHandedOver := func(twin *copied) bool { return twin.by.stands && overlap(twin.handed, []parcel{pc}, cc.cuts) }
			discarded := slices.ContainsFunc(s.copies.settles, func(by *retried) bool { return s.mayHaveDiscarded(by, pc) })
			// A snapshot keeps every discard of increments, so without one they have not gone that way. It keeps none that fell.
			hadIncrementsHere := func(by *retried) bool { return by.stands && !by.is(retries) && by.is(hadIncrements) }
			mayBeMissing := !s.outlook.Covers(last) || s.mayBeMissing(c, last, pc.lay) && slices.ContainsFunc(s.copies.settles, hadIncrementsHere)
			return !discarded && !mayBeMissing && !slices.ContainsFunc(cc.family, wasHandedOver)
		})
	}
	left := cc.set(missing).without(cc.set(c.handed)).without(elsewhere)
	u = unstood{len(left) > 0, left.amount(), cc.within(missing, left)}
	return u, u.stranded || cc.holds[c].meets(inSight) || cc.holds[c].meets(cc.set(listed))
}

// originalIncrements adds a field's increments to two lists: those that show or are listed, and those that no discard has taken.
func (s *State) originalIncrements(here, undiscarded []parcel, lay clock.Dot, p Path) (_, _ []parcel) {
	l := s.incarnation(lay)
	if l == nil {
		return here, undiscarded
	}
	lo, hi := s.field(lay, p)
	taken := s.notLeft(l, lo, hi)
	discarded := s.unite(lo, hi, func(i int) bool {
		isDiscard := func(by *retried) bool { return by.dot == s.entries[i].Dot() && !by.is(retries) }
		return s.entries[i].Kind == Taken && s.inForce(i) && slices.ContainsFunc(s.copies.settles, isDiscard)
	})
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		if e.Kind != Shard || s.status[i].wear != live || s.copies.of(e) != nil {
			continue
		}
		if undiscarded = append(undiscarded, s.parcelsLeft(e, discarded)...); s.inForce(i) {
			here = append(here, s.parcelsLeft(e, taken)...)
		} else {
			here = append(here, s.parcelsLeft(e, sighting{})...)
		}
	}
	return here, undiscarded
}
