package crdt

import (
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// An incarnation that has been cleared is listed whole if another creation's Expiry contests its deadline. But that
// creation lives on. It may be renewed, deleted or discarded before a fold has ended the cleared one, and its Expiry is then gone.
//
// So a write that sees such a contest, or a fold that leaves the cleared one unended, records it there, in a clearing.

// isContestedByAnother reports whether an incarnation's time is over, and all of it is listed only because of an Expiry that lies elsewhere.
func (s *State) isContestedByAnother(l *incarnation) bool {
	if l.over == nil {
		return false
	}
	if l.over.overruled {
		return l.over.setBy != nil && l.over.setBy.Incarnation != l.id
	}
	return l.over.contested && !s.termAmong(l.over.setBy, []*incarnation{l}, nil).contested
}

// keepContests records those that the edit has found, and that no clearing has yet.
func (ed *editor) keepContests() {
	s := ed.found
	for i := 0; i < len(s.incarnations) && s.clears; i++ {
		l := &s.incarnations[i]
		endsIt := func(e Entry) bool { return e.Kind == End && e.Incarnation == l.id }
		if !l.cleared || !s.isContestedByAnother(l) || ed.hasRecordedContest(l) || slices.ContainsFunc(ed.out, endsIt) {
			continue
		}
		ed.recordContest(l)
		ed.change.renews = true // to extend a transaction might write over its clearing
	}
}

// recordContest writes a clearing that goes by no deadline, and so hides nothing by itself. It has a slot of its own.
func (ed *editor) recordContest(l *incarnation) {
	detail := ending{expired: true, clears: true, contested: true}
	record := Entry{Incarnation: l.id, Kind: End, Tag: max(uint64(ed.by.Seq), 1), Time: math.MaxInt64, Value: detail.encode()}
	for at := range ed.found.clearings(l) {
		record.Time = min(record.Time, ed.found.entries[at].Time)
	}
	ed.emit(record)
}

func (d ending) onlyRecordsAContest() bool { return d.contested && d.setBy == clock.Dot{} }

// hasRecordedContest reports whether the edit need add no clearing. A transaction makes do with
// one that may fall, or each claim on a busy document would leave another.
func (ed *editor) hasRecordedContest(l *incarnation) bool {
	s := ed.found
	for at := range s.clearings(l) {
		e := &s.entries[at]
		if endingOf(e).contested && (ed.change.txn || !s.status[at].mayFall) || ed.change.rec.owns(e.Dot()) {
			return true
		}
	}
	return false
}

// isContestedByTheCleared reports whether the document had merged with a creation that has been
// cleared alone, and in which an Expiry contests both that one's deadline and the document's term.
func (s *State) isContestedByTheCleared(t *term) bool {
	for i := 0; i < len(s.incarnations) && s.clears; i++ {
		l := &s.incarnations[i]
		wasOneWithIt := func(root *incarnation) bool { return root.created.Time < l.over.deadline && s.hadMerged(root, l) }
		if !l.cleared || !l.over.contested || l.created.Value == exclusive || !slices.ContainsFunc(s.roots, wasOneWithIt) {
			continue
		}
		for rival := range s.expiriesIn([]*incarnation{l}) {
			if s.contests(rival, l.over) && s.contests(rival, t) {
				return true
			}
		}
	}
	return false
}
