package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// endAll ends every standing incarnation, and takes away what it sees of each.
// Unless it is claimed or deletes, it only clears an expired document away.
func (ed *editor) endAll(claimed, deletes bool) {
	var restsOn map[clock.Dot]*Entry
	if deletes && !claimed && len(ed.roots) > 0 {
		restsOn = ed.endsToRestOn()
	}
	// From format 10 on, a plain delete holds even if the key only seems to be absent.
	holds := deletes && !claimed && !ed.draft.is(settles) && !ed.isBeforeFormat10()
	for k := range ed.incarnations {
		l := &ed.incarnations[k]
		switch {
		case l.fate == standing:
			if len(ed.roots) == 1 { // else deleting just one of them would make this claim moot
				ed.draft.incarnation = l.id
			}
			if ed.expired {
				ed.clear(l, ending{claimed: claimed, deletes: deletes, takesOver: holds})
			} else {
				ed.end(l, claimed)
			}
		case deletes && !ed.expired && ed.goesByTheDocumentsDeadline(l): // its deadline goes with the document, and it would come back
			ed.endUnshown(l, claimed)
		case holds && l.mayStandAgain() && !ed.change.claims: // which has taken it over already
			ed.clear(l, ending{deletes: true, takesOver: true})
		case l.cleared:
			if deletes && len(ed.roots) > 0 {
				ed.keepCleared(l)
			}
		case restsOn[l.id] != nil:
			ed.change.dependOn(ed.State, restsOn[l.id], mustStand)
		case l.provisional && !claimed && deletes && (len(ed.roots) > 0 || holds && (!ed.change.claims || ed.hasFewEnds(l))): // it must not come back if the claim that ended it falls
			ed.endAgain(l)
		case ed.by.isAnyLeaf() && !claimed && deletes && ed.mayLoseItsEnd(l):
			ed.endAgain(l)
		case !claimed && deletes && ed.mayYetMerge(l):
			ed.keepOut(l)
		case ed.lostToRoot(l): // nor must a creation that we saw lose, now that the winner goes
			ed.keepDown(l)
			if claimed {
				ed.noteLost(l)
			}
			if claimed && ed.stoodInAnEpoch(l) { // and so holds the key, for all that the replay knows
				ed.draft.follows = append(ed.draft.follows, l.id)
			}
		}
	}
}

// goesByTheDocumentsDeadline reports whether an incarnation is cleared only by an Expiry that a delete ends:
// one that lies in the document, or in another incarnation of which this holds.
func (s *State) goesByTheDocumentsDeadline(l *incarnation) bool {
	for range s.incarnations { // deadlines may be borrowed in a ring
		if l == nil || !l.mayStandAgain() || l.expiry == nil {
			break
		}
		if s.isRoot(l.expiry.Incarnation) {
			return true
		}
		if l.expiry.Incarnation == l.id || s.outlook.Format() == epoch.Format8 {
			break
		}
		l = s.incarnation(l.expiry.Incarnation)
	}
	return false
}

// endUnshown ends a cleared incarnation, and takes none of its values. The writer was not shown them,
// and though they seem to have been due, a renewal that it has not heard of may have kept them.
func (ed *editor) endUnshown(l *incarnation, claimed bool) {
	detail := ending{claimed: claimed, expired: true, witness: ed.witnessOf(l)}
	ed.emit(Entry{Incarnation: l.id, Kind: End, Time: ed.by.Time, Value: detail.encode()})
}

// keepDown makes sure that a creation which has lost does not stand when the winner goes.
func (ed *editor) keepDown(l *incarnation) {
	e := Entry{Incarnation: l.id, Kind: Lost, Time: ed.by.Time}
	// An epoch in which it stood overrules a writer's Lost entry, but not a fold's. The End stands in for the delete that damage took.
	if ed.stoodInAnEpoch(l) && (ed.by.Writer != 0 || ed.wasSweptAway(l)) {
		e.Kind = End
	}
	if ed.by.Writer != 0 {
		e.Value = ending{witness: ed.witnessOf(l)}.encode()
	}
	ed.emit(e)
}

// lostToRoot reports whether only the standing claim keeps a plain creation from standing.
func (s *State) lostToRoot(l *incarnation) bool {
	if l.fate != lost || l.created == nil || !s.inForce(l.createdAt) {
		return false
	}
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Lost; i++ {
		if e := &s.entries[i]; e.Kind == Lost && !e.Guarded {
			return false
		}
	}
	return true
}

// hasFewEnds bounds what batches that delete an absent key, again and again, can add to one incarnation.
func (s *State) hasFewEnds(l *incarnation) bool {
	return len(slices.Collect(s.ends(l))) < manyBatches
}

// endAgain takes away for good what transactions have taken from an incarnation.
// What they had not seen stays in quarantine.
func (ed *editor) endAgain(l *incarnation) {
	end := Entry{Incarnation: l.id, Kind: End, Time: ed.by.Time}
	detail := ending{witness: ed.witnessOf(l)}
	for earlier := range ed.ends(l) {
		end.CausalContext = joinContexts(end.CausalContext, earlier.CausalContext)
		// Listing that transaction keeps it from falling, if an epoch holds this delete first.
		its := endingOf(earlier)
		detail.unshown, detail.took = append(append(detail.unshown, earlier.Dot()), its.unshown...), append(detail.took, its.took...)
	}
	// In a batch this End may fall too, and the next then takes over its lists with all of theirs.
	const worthShortening = 16
	if len(detail.unshown)+len(detail.took) > worthShortening {
		detail.unshown, detail.took = fewestUnshown(detail.unshown, end.CausalContext), eachOnce(detail.took)
	}
	end.Value = detail.encode()
	ed.emit(end)
	for lo := l.lo; lo < l.hi; lo = fieldEnd(ed.entries, lo) {
		if hi := fieldEnd(ed.entries, lo); ed.isCounter(hi) {
			ed.resetAgain(lo, hi)
		}
	}
}

// resetAgain takes the increments that the Resets in the field from lo to hi have taken.
func (ed *editor) resetAgain(lo, hi int) {
	seen := ed.takenByResets(lo, hi)
	ed.emit(Entry{Incarnation: ed.entries[lo].Incarnation, Path: ed.entries[lo].Path, Kind: Reset, Time: ed.by.Time, Value: seen.encode()})
}

func (s *State) takenByResets(lo, hi int) sighting {
	return s.unite(lo, hi, func(i int) bool { return s.inForce(i) && s.entries[i].Kind == Reset })
}

// fewestUnshown shortens an End's list, in place. A change that its causal context does not cover is no
// exception to that, and is listed only for an epoch to wait for. So each writer's last will do for those.
func fewestUnshown(unshown, context []clock.Dot) []clock.Dot {
	var awaited []clock.Dot
	exceptions := unshown[:0]
	for _, d := range unshown {
		if covers(context, d) {
			exceptions = append(exceptions, d)
		} else {
			awaited = raise(awaited, d)
		}
	}
	return append(eachOnce(exceptions), awaited...)
}

func eachOnce(dots []clock.Dot) []clock.Dot {
	slices.SortFunc(dots, clock.Dot.Compare)
	return slices.Compact(dots)
}

// end writes the End of an incarnation that stands. It takes away every value that the
// writer was shown, and resets every counter. Whatever else the incarnation holds, now or
// later, is quarantined. If a fold finds it expired, it takes only what is due. Claimed says that the edit had a condition.
func (ed *editor) end(l *incarnation, claimed bool) {
	end := Entry{Incarnation: l.id, Kind: End, Time: ed.by.Time}
	for lo := l.lo; lo < l.hi; {
		hi := fieldEnd(ed.entries, lo)
		for i := lo; i < hi; i++ {
			if e := &ed.entries[i]; e.Kind.isContent() && ed.inForce(i) && !ed.leavesListed(l, i) {
				end.CausalContext = raise(end.CausalContext, e.Dot())
			}
		}
		if ed.isCounter(hi) {
			ed.reset(lo, hi)
		}
		lo = hi
	}
	if !claimed {
		end.CausalContext = ed.nameClaims(end.CausalContext)
	}
	detail := ending{claimed: claimed, expired: l.over != nil}
	if ed.by.Writer != 0 && (ed.guarded || claimed) { // a fold has decided them all
		detail.witness = ed.witnessOf(l)
	}
	if !detail.expired {
		detail.took = ed.retriesInto(l)
	}
	if ed.guarded || detail.expired {
		detail.unshown = ed.unshown(l, &end, claimed)
	}
	end.Value = detail.encode()
	ed.emit(end)
}

// leavesListed reports whether the End of an incarnation must leave entry i, since it raced the deadline. A fold's End
// takes what has been settled, since the snapshot keeps a Create, and may forget the transaction by which it was named.
func (ed *editor) leavesListed(l *incarnation, i int) bool {
	return ed.outlives(l, &ed.entries[i]) && (ed.by.Writer != 0 || ed.isUnreplaced(i))
}

// nameClaims makes an unconditional delete name the undecided claims on the document.
//
// Say A claims a field, and B sees that and deletes the document. An epoch may hold B's delete
// but not yet A's claim. The claim must not then fall for having come too late, so the
// snapshot keeps the incarnation until it holds all that the delete names: see [State.isAwaited].
func (ed *editor) nameClaims(context []clock.Dot) []clock.Dot {
	for i := 0; i < len(ed.entries) && ed.entries[i].Incarnation == (clock.Dot{}); i++ {
		if e := &ed.entries[i]; e.Kind == Claim && e.Guarded && ed.inForce(i) && ed.isRoot(holderOf(e).incarnation) {
			context = raise(context, e.Dot())
		}
	}
	return context
}

// unshown lists the changes that the writer of an End holds, but whose values it was not shown.
func (ed *editor) unshown(l *incarnation, end *Entry, claimed bool) (dots []clock.Dot) {
	var losers []clock.Dot
	listed := map[clock.Dot]bool{}
	for i := range ed.entries {
		e := &ed.entries[i]
		if ed.inForce(i) && (e.Incarnation != end.Incarnation || !ed.leavesListed(l, i)) {
			continue
		}
		// The End names a later change of the same writer, and so would seem to cover this one.
		if e.Incarnation == end.Incarnation && e.Kind.isContent() && covers(end.CausalContext, e.Dot()) && !listed[e.Dot()] {
			dots, listed[e.Dot()] = append(dots, e.Dot()), true
		}
		// This claim lost to the document that is being deleted. If an epoch forgot that document
		// before it held the claim, the claim would find the key empty: see [folder.awaitsLosers].
		// An epoch that holds a writer's last such claim holds them all.
		if !claimed && e.Kind == Claim && e.Path == "" && !ed.outlook.Committed(e.Dot()) {
			losers = raise(losers, e.Dot())
		}
	}
	return append(slices.DeleteFunc(losers, func(d clock.Dot) bool { return listed[d] }), dots...)
}
