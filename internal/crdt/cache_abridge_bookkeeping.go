package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// These rules abridge deadlines, claims and whole incarnations.

// thinLifetimes thins an incarnation's Touch and Expiry entries, which lie before head. The fields must have been thinned.
func (a *abridger) thinLifetimes(l *incarnation, head int) {
	spared, shows := a.sparedIn(l), map[int32]bool{}
	for i := l.lo; i < l.hi; i++ {
		if a.entries[i].Guarded && !a.gone[i] && a.isLive(i) && (i >= head || a.isEmptyPut(i) && !a.isTwiceSuperseded(i)) {
			shows[a.status[i].guard] = true
		}
	}
	unshown := map[clock.Dot]bool{} // a delete may leave these in quarantine, and take the next
	for i := l.lo; i < head; i++ {
		if a.entries[i].Kind == End {
			for _, d := range endingOf(&a.entries[i]).unshown {
				unshown[d] = true
			}
		}
	}
	a.eachSort(l.lo, head, func(sort []int) {
		if a.entries[sort[0]].hasLifetime() { // the next Touch may make exceptions of the last two, so neither must stand in for others
			sort = sort[:len(sort)-1]
		}
		a.thinSort(sort, func(i, next int) bool {
			e, by := &a.entries[i], &a.entries[next]
			t, u := lifetimeOf(e), lifetimeOf(by)
			isAsEarly := func(deadline int64) bool { return deadline == 0 || u.earliest != 0 && u.earliest <= deadline }
			renewed := e.Kind == Expiry && later(by, e) && isAsEarly(t.deadline) && isAsEarly(t.earliest)
			touchedAgain := e.Kind == Touch && (a.isOfARetry(e) || !a.isOfARetry(by)) // see [folder.placeTouch]
			return (renewed || touchedAgain) && !unshown[e.Dot()] && !shows[a.status[i].guard] && t.namesAs(u) && spared[e.Dot()] == spared[by.Dot()]
		})
	})
	// What is left stays due by the earliest deadline that its writer has accepted for it.
	var writes []int
	for i := l.lo; i < l.hi && head-l.lo > 3; i++ {
		if e := &a.entries[i]; !a.gone[i] || e.hasLifetime() {
			writes = append(writes, i)
		}
	}
	slices.SortFunc(writes, func(i, j int) int {
		return cmp.Or(a.entries[j].Dot().Compare(a.entries[i].Dot()), cmp.Compare(i, j))
	})
	for _, kind := range [...]Kind{Touch, Expiry} {
		earliest, deadline := -1, int64(0)
		for _, i := range writes {
			e := &a.entries[i]
			if earliest >= 0 && a.entries[earliest].Writer != e.Writer {
				earliest = -1
			}
			if t := lifetimeOf(e); e.Kind == kind && t.deadline != 0 && t.isOutright() && a.inForce(i) && (earliest < 0 || t.deadline < deadline) {
				earliest, deadline = i, t.deadline
			}
			if earliest >= 0 && !a.gone[i] && (e.Kind == kind || !e.hasLifetime()) {
				a.gone[earliest] = false
			}
		}
	}
}

// thinBackers leaves out all of a writer's but the first, which a write may name, and the last two.
func (a *abridger) thinBackers(l *incarnation, head int) {
	a.eachSort(l.lo, head, func(sort []int) {
		for _, i := range sort[1 : len(sort)-1] {
			if isBacking(&a.entries[i]) {
				a.gone[i] = true
				a.relyOn(i)
			}
		}
	})
}

// dropLostEditions leaves out those of transactions that have fallen, once there are several. Nothing lists them.
func (a *abridger) dropLostEditions(l *incarnation) {
	const several = 4
	lo, hi := a.subtree(l, noField)
	for i := lo; i < hi && hi-lo > several; i++ {
		if a.status[i].verdict == Falls {
			a.gone[i] = true
			a.relyOn(i)
		}
	}
}

func (t lifetime) isOutright() bool { return len(t.spared)+len(t.heads) == 0 }

// namesAs reports whether a later lifetime has the same lists, so far as an earlier one's could still matter.
func (t lifetime) namesAs(u lifetime) bool {
	return slices.Equal(t.spared, u.spared) && slices.Equal(t.dueLater, u.dueLater) && slices.Equal(t.heads, u.heads) &&
		slices.Equal(t.cleared, u.cleared) && slices.Equal(t.denies, u.denies) && (len(t.incarnations) < 2 || slices.Equal(t.incarnations, u.incarnations))
}

// thinClaims returns the incarnations that the remaining claims are on. The incarnations must have been thinned.
func (a *abridger) thinClaims() (claimed map[clock.Dot]bool) {
	if a.entries[0].Incarnation != (clock.Dot{}) {
		return nil
	}
	shows := make([]bool, len(a.guards.list)) // such a transaction's claims tell what rests on it: see [editor.restOn]
	for _, l := range a.incarnations {
		for i := l.lo; i < l.hi && (l.fate == standing || l.mayStandAgain()); i++ {
			if a.entries[i].Guarded && !a.gone[i] && a.isLive(i) {
				shows[a.status[i].guard] = true
			}
		}
	}
	claims := incarnationEnd(a.entries, 0)
	a.eachSort(0, claims, func(sort []int) {
		named := a.lastDelayed(sort) // by every claim on the free key, so it must not stand in for others
		a.thinSort(sort, func(i, next int) bool {
			e, by := &a.entries[i], &a.entries[next]
			if e.Kind != Claim || shows[a.status[i].guard] || !later(by, e) || next == named {
				return false
			}
			if a.outlook.Delayed(e.txn()) && !a.outlook.Delayed(by.txn()) { // see [editor.mayHaveALaterTurn]
				return false
			}
			l := a.incarnation(holderOf(e).incarnation)
			if l != nil && l.fate == deleted {
				a.relyOnEnds(l) // if it came back, what this claim's transaction wrote there would show
				return holdOf(e) == holdOf(by) || !a.isOnlyTrace(e, l)
			}
			return holdOf(e) == holdOf(by) || l == nil
		})
	})
	claimed = map[clock.Dot]bool{}
	for i := range claims {
		if e := &a.entries[i]; e.Kind == Claim && !a.gone[i] {
			claimed[holderOf(e).incarnation] = true
		}
	}
	return claimed
}

// lastDelayed returns the position of the last of some claims whose turn was delayed, or -1.
func (a *abridger) lastDelayed(claims []int) int {
	for _, i := range slices.Backward(claims) {
		if a.outlook.Delayed(a.entries[i].txn()) {
			return i
		}
	}
	return -1
}

// isOnlyTrace reports whether a later End of a dead incarnation would need a claim on its fields, to say that
// it saw that transaction: see [State.witnessOf]. A batch may claim fields and write none, only to have its condition checked.
func (s *State) isOnlyTrace(claim *Entry, l *incarnation) bool {
	if claim.Path == "" || !l.provisional && !l.mayStandAgain() && !s.isRetried(l) {
		return false
	}
	for i := l.lo; i < l.hi; i++ {
		if e := &s.entries[i]; e.Writer == claim.Writer && e.Tag >= claim.Tag && s.status[i].mayFall && s.inForce(i) {
			return false
		}
	}
	return true
}

// manner is what writes may tell the creations and the deletes of dead incarnations apart by.
type manner struct {
	writer                        clock.WriterID
	guarded, mayFall, conditional bool
}

func (s *State) mannerOf(i int) manner {
	e := &s.entries[i]
	return manner{e.Writer, e.Guarded, s.status[i].mayFall, e.Kind == Create && e.Value == exclusive || e.Kind == End && endingOf(e).claimed}
}

// dropIncarnations leaves out the older of the dead incarnations that list nothing, unless they are wanted.
func (a *abridger) dropIncarnations(wanted map[clock.Dot]bool) {
	if wanted == nil {
		wanted = map[clock.Dot]bool{}
	}
	for _, h := range a.gather(false).held {
		wanted[h.Incarnation] = true
	}
	lastEnds := map[manner]*Entry{}
	for i := range a.entries {
		if e := &a.entries[i]; e.Kind == End && a.inForce(i) {
			if last := lastEnds[a.mannerOf(i)]; last == nil || last.Seq < e.Seq {
				lastEnds[a.mannerOf(i)] = e
			}
		}
	}
	for _, end := range lastEnds {
		wanted[end.Incarnation] = true
	}
	for _, e := range a.lastTraces() {
		wanted[e.Incarnation] = true
	}
	type sort struct {
		created                                       manner
		provisional, endedPlainly, cleared, takenOver bool
		hasADeadline, hidesACounter                   bool   // see [editor.writeToHidden]
		mayReturn                                     string // the paths
		ends                                          uint8  // a bit for each manner, whoever the writer
	}
	sorts := map[sort][]*incarnation{}
	for k := range a.incarnations {
		l := &a.incarnations[k]
		if wanted[l.id] || !a.isSpentIncarnation(l) {
			continue
		}
		its := sort{created: a.mannerOf(l.createdAt), provisional: l.provisional, endedPlainly: a.endedPlainly(l), cleared: l.cleared, takenOver: l.takenOver}
		if its.hidesACounter = a.hidesACounter(l); l.isDeletedForNow() {
			its.hasADeadline = a.hasADeadlineIn(l)
			var paths []byte
			for lo := range a.fieldsThatMayReturn(l) {
				paths = wire.AppendString(paths, string(a.entries[lo].Path))
			}
			its.mayReturn = string(paths)
		}
		for i := l.lo + 1; i < l.hi && a.entries[i].Kind <= End; i++ {
			if m := a.mannerOf(i); a.entries[i].Kind == End {
				its.ends |= 1 << (trait(m.guarded) + trait(m.mayFall) + 3*trait(m.conditional))
			}
		}
		sorts[its] = append(sorts[its], l)
	}
	for _, all := range sorts {
		newer := len(all) - keptIncarnations
		if newer < 2 {
			continue
		}
		for _, l := range all[1:newer] {
			for i := l.lo; i < l.hi; i++ {
				a.gone[i] = true
				a.relyOn(i)
			}
		}
		// A write may go through the earliest few, or the latest.
		for _, l := range [...]*incarnation{all[0], all[newer]} {
			for i := l.lo; i < l.hi && a.entries[i].Kind <= End; i++ {
				a.restate(i).StandsIn = true
				a.relyOn(i)
			}
		}
	}
}

// isSpentIncarnation reports whether one is dead, and nothing in it waits, has fallen or says anything of another.
func (s *State) isSpentIncarnation(l *incarnation) bool {
	if l.fate != deleted || l.created == nil || s.outlook.Committed(l.id) || s.isRetried(l) || s.hasAnnexed(l) {
		return false
	}
	for i := l.lo; i < l.hi; i++ {
		e := &s.entries[i]
		if !s.inForce(i) || e.Kind == Lost || e.Kind == Settle || len(lifetimeOf(e).incarnations) > 1 || e.Kind == End && len(endingOf(e).took) > 0 {
			return false
		}
	}
	return true
}

// isRetried reports whether a retry wrote to an incarnation, or took from it. Twins that come later go by what became of that.
func (s *State) isRetried(l *incarnation) bool {
	return slices.ContainsFunc(s.copies.settles, func(by *retried) bool {
		return len(by.notes) > 0 && (by.into == l.id || s.entries[by.at].Incarnation == l.id)
	})
}
