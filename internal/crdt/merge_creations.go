package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Plain creations of one key merge, and an edit of that document is written to just one of them. So a delete must
// end every creation that its writer holds and that another depot may show as part of the document, or an edit
// that raced it could stay. That includes those that have lost, as long as an epoch or a late rival may overturn that.
//
// The same goes for a creation whose values a retry has copied into the document. The writer was shown those, and
// the retry falls if the creation stands after all.
//
// A creation that has yet to arrive, or waits, is another matter. It is concurrent with the delete,
// and may well be the next document. It stands, with all that is written to it.

// mayYetMerge reports whether a creation has lost, but not for good, and would then be one with the document that shows, or take its place.
func (s *State) mayYetMerge(l *incarnation) bool {
	if l.fate != lost || l.created == nil || !s.Exists() || s.endedByItsTxn(l.created) {
		return false
	}
	if merges := l.isPlain() && (s.roots[0].isPlain() || s.standsInForTheDocument(l)); !merges && len(s.retriesOutOf(l)) == 0 {
		return false
	}
	_, foundLost := s.slot(&Entry{Incarnation: l.id, Kind: Lost})
	fellForGood := s.status[l.createdAt].verdict == Falls && !s.mayYetStand(l.createdAt)
	return !foundLost && !fellForGood && !s.isKeptOut(l)
}

// standsInForTheDocument reports whether a retry of the claim that made the document created an incarnation. It stands if that claim loses again.
func (s *State) standsInForTheDocument(l *incarnation) bool {
	claim := s.roots[0].created
	return claim.Guarded && slices.ContainsFunc(s.copies.settles, func(by *retried) bool {
		return by.dot == l.id && by.upto.Writer == claim.Writer && s.entries[by.at].Incarnation == txnGroup(claim.txn())
	})
}

// retriesOutOf returns the retries that have copied an incarnation's values into the document, and may yet fall.
func (s *State) retriesOutOf(l *incarnation) (found []*retried) {
	for _, by := range s.copies.settles {
		group := s.entries[by.at].Incarnation
		isItsCreation := l.created.Guarded && group == txnGroup(l.created.txn()) && by.upto.Writer == l.id.Writer
		if (group == l.id || isItsCreation) && s.mayFallFromTheDocument(by) {
			found = append(found, by)
		}
	}
	return found
}

// isKeptOut reports whether a delete that cannot fall has ended such a creation already.
func (s *State) isKeptOut(l *incarnation) bool {
	for i := l.lo; i < l.hi && s.entries[i].Kind <= End; i++ {
		if keepsOut(&s.entries[i]) && !s.status[i].mayFall {
			return true
		}
	}
	return false
}

// keepOut ends such a creation. It takes only what retries have copied. The writer was not shown the rest, so that stays listed.
func (ed *editor) keepOut(l *incarnation) {
	detail := ending{keepsOut: true, witness: ed.witnessOf(l)}
	var copied []clock.Dot
	for _, by := range ed.retriesOutOf(l) {
		if ed.entries[by.at].Incarnation == l.id {
			copied, detail.unshown = raise(copied, by.upto), append(detail.unshown, by.unshown...)
		}
	}
	if ed.standsInForTheDocument(l) && !ed.isBeforeFormat10() { // it was shown the originals of those
		copied, detail.took = raise(copied, l.id), []clock.Dot{l.id}
	}
	ed.emit(Entry{Incarnation: l.id, Kind: End, Time: ed.by.Time, CausalContext: copied, Value: detail.encode()})
}

func keepsOut(e *Entry) bool { return e.Kind == End && e.Value != "" && endingOf(e).keepsOut }
