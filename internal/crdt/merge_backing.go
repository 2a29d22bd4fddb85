package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// A batch with a condition may create a document by an edit that has none, as the day's first booking creates the day's counter.
// So may a retry. That creation may yet fall. A later edit with no condition must not fall too, if it relies on nothing that the creator wrote.
//
// From format 10 on, such an edit backs the creation: it writes a Create of its own in the same incarnation, which stands while any of them does.
// It is not another incarnation, since the edit must still lose to a delete that it races, and a busy counter would have thousands.
//
// A backer may arrive after an epoch has found that all the others fell. So that fold leaves the incarnation vacant, and not lost.
// Where an epoch has neither that mark nor the first Create, the document was deleted, and a backer counts for nothing.

// isBacking reports whether an entry is a backer's Create, or the mark of a vacant incarnation, which has no writer. Neither is ever listed.
func isBacking(e *Entry) bool {
	return e.Kind == Create && e.Value == backingValue
}

// backingValue is the Value of both.
const backingValue = "b"

// creation is the change by which an incarnation stands, if it does.
func (l *incarnation) creation() clock.Dot {
	if l.created != nil && isBacking(l.created) {
		return l.created.Dot()
	}
	return l.id
}

// isPlain reports whether an edit with no condition created the incarnation, so that it merges with others.
func (l *incarnation) isPlain() bool {
	return l.created != nil && (l.created.Value == "" || isBacking(l.created))
}

// isByItsCreator reports whether an entry stands or falls with the incarnation's first Create.
func (l *incarnation) isByItsCreator(e *Entry) bool { return l.first != nil && together(e, l.first) }

// awaitsItsCreator reports whether an incarnation goes by a backer, while the transaction that created it has fallen and may yet stand.
func (s *State) awaitsItsCreator(l *incarnation) bool {
	if l.first == nil || l.created == l.first || !s.follows(creatorsAreAwaited) {
		return false
	}
	i, _ := s.slot(l.first)
	return s.mayYetStand(i)
}

// isKeptDown reports whether a part's writer saw a holder's plain creation lost, though its undecided transaction may stand. It had
// lost while only backers held it up. A batch on several keys falls to that instead: see [stake.isRacedBy].
func (r *Replay) isKeptDown(p *part, h holder) bool {
	return h.shared && !h.final && slices.Contains(p.doubtful, h.incarnation) && creatorsAreAwaited.holdsIn(r.format)
}

// chooseCreation finds the firmest of an incarnation's Creates.
func (s *State) chooseCreation(l *incarnation) {
	end := l.lo
	for l.createdAt = l.lo; end < l.hi && s.entries[end].Kind == Create; end++ {
		if e := &s.entries[end]; !isBacking(e) {
			l.first, l.created, l.createdAt = e, e, end
		} else if e.Writer == 0 {
			l.wasVacant = true
		}
	}
	if l.first != nil && s.status[l.createdAt].verdict == Waits {
		return
	}
	for i := l.lo; i < end; i++ {
		e := &s.entries[i]
		if !isBacking(e) || e.Writer == 0 {
			continue
		}
		counts := l.first != nil || l.wasVacant || s.firmness(i) == inAnEpoch && s.outlook.Covers(l.id)
		if counts && s.firmness(i) > neverStands && (l.created == nil || s.firmness(i) > s.firmness(l.createdAt)) {
			l.created, l.createdAt = e, i
		}
	}
}

// The degrees of [State.firmness].
const (
	neverStands = iota // or waits
	mayStand
	standsForNow
	standsForGood
	inAnEpoch
)

func (s *State) firmness(i int) int {
	switch e := &s.entries[i]; {
	case s.mayYetStand(i):
		return mayStand
	case !s.inForce(i):
		return neverStands
	case s.status[i].mayFall:
		return standsForNow
	case e.Guarded || !s.outlook.Committed(e.Dot()):
		return standsForGood
	}
	return inAnEpoch
}

// standsAlone reports whether an edit would mean the same if every provisional write to its document fell. An increment does, unless
// it adds to such a value or keeps to such a deadline. A patch may amend any of them, and a put writes only what it changes.
func (s *State) standsAlone(edit Edit) bool {
	if e := s.latestExpiry(); edit.op != Patch && edit.op != Increment || edit.TTL == 0 && s.Expires() != 0 && e.Guarded && s.mayFall(e) {
		return false
	}
	var asked askedFields
	asked.add("", edit.fields)
	asked.sort()
	onlyAdds := len(asked.counters) > 0 && len(asked.replaced) == 0
	for i := range s.leaves {
		// A retry falls if its originals stand after all, and the values are then still there.
		l := &s.leaves[i]
		isProvisional := l.form == formValue && l.from.Guarded && s.mayFall(l.from) && !s.isSettling(l.from.txn())
		if isProvisional && (!onlyAdds || withinAny(l.path, asked.counters)) {
			return false
		}
	}
	return onlyAdds || edit.TTL == 0
}

// needsBacking reports whether a verdict, or an epoch that lacks some backers, may yet find that a plain creation fell.
func (s *State) needsBacking(l *incarnation) bool {
	firmness := s.firmness(l.createdAt)
	return l.isPlain() && firmness != inAnEpoch && (firmness != standsForGood || l.created != l.first)
}

// backers reports whether some of the edits that one combines back their document, and whether all do.
func (ed *editor) backers(edit Edit) (some, all bool) {
	if !ed.Exists() || edit.Claim || len(ed.draft.paths) > 0 || !slices.ContainsFunc(ed.roots, ed.needsBacking) || ed.isBeforeFormat10() {
		return false, false
	}
	parts := edit.parts
	if parts == nil {
		parts = []Edit{edit}
	}
	return slices.ContainsFunc(parts, ed.standsAlone), !slices.ContainsFunc(parts, func(e Edit) bool { return !ed.standsAlone(e) })
}

// back is for such an edit. It notes the incarnations whose creations the edit can do without.
// Each writer backs one until an epoch has made it final, since that epoch may lack the others.
func (ed *editor) back(wholly bool) {
	for _, l := range ed.roots {
		if !ed.needsBacking(l) || ed.change.rec.owns(l.id) {
			continue
		}
		writesThere := slices.ContainsFunc(ed.out, func(e Entry) bool { return e.Incarnation == l.id && writes(e) })
		if writesThere && l.id != ed.into { // see [editor.holdOnToTheDeadline]
			continue
		}
		if wholly {
			ed.backed = append(ed.backed, l.id)
		}
		isOurs := func(e Entry) bool { return e.Writer == ed.by.Writer && !e.Guarded }
		if writesThere && !slices.ContainsFunc(entriesLike(ed.entries, &Entry{Incarnation: l.id, Kind: Create}), isOurs) {
			ed.emit(Entry{Incarnation: l.id, Kind: Create, Tag: uint64(ed.by.Seq), Time: l.created.Time, Value: backingValue})
		}
	}
	// The creator may have cleared an expired document away, as this edit would have. That is so whatever becomes of either, so it is not guarded.
	for i := 0; i < len(ed.incarnations) && ed.clears; i++ {
		if l := &ed.incarnations[i]; l.provisional && ed.wouldMergeAgain(l) && !ed.change.rec.owns(ed.into) {
			ed.out = append(ed.out, ed.clearing(l, ending{}))
		}
	}
}

// wouldMergeAgain reports whether an incarnation has run out and been taken over, and would be part of the document if it came back.
func (s *State) wouldMergeAgain(l *incarnation) bool {
	return l.cleared && l.takenOver && !l.over.overruled && l.isPlain() && s.roots[0].isPlain()
}

// staysVacant reports whether a backer may yet make a lost incarnation stand: its creations fell, and nothing else has befallen it.
func (f *folder) staysVacant(l *incarnation) bool {
	if !l.fell || f.at.NewFormat.Before(epoch.Format10) || !l.isPlain() && !l.wasVacant {
		return false
	}
	for range f.ends(l) {
		return false
	}
	return len(f.leftIn(nil, l)) == 0
}

// isVacant is the same, for one that the fold has come to.
func (f *folder) isVacant(l *incarnation) bool {
	_, found := slices.BinarySearchFunc(f.vacant, l.id, clock.Dot.Compare)
	return found
}
