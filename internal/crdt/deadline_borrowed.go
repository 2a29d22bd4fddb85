package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Creations that have merged share one deadline, so an incarnation may be cleared away by an Expiry that lies in another.
// A replay knows only each incarnation's own. It would let a batch stand, and that deadline would then list a part of it.
// So from format 10 on such a clearing repeats the deadline, and the replay takes it for an Expiry of its incarnation.

// borrows reports whether the edit finds an incarnation's time over by such a deadline, which cannot fall.
func (ed *editor) borrows(l *incarnation) bool {
	by := l.over.setBy
	return by.Incarnation != l.id && !ed.isBeforeFormat10() && !(by.Guarded && ed.found.mayFall(by))
}

// hasANoticeOf reports whether some clearing of an incarnation repeats the deadline that it goes by.
func (s *State) hasANoticeOf(l *incarnation) bool {
	for at := range s.clearings(l) {
		if d := endingOf(&s.entries[at]); d.borrowed && d.setBy == l.over.setBy.Dot() {
			return true
		}
	}
	return false
}

// asExpiry makes the notice of such a clearing that of an Expiry. The writer of the real one had seen its own batches.
func (d ending) asExpiry(notice *Entry) {
	t := lifetime{deadline: d.deadline, ttl: borrowedTTL, witness: witness{raise(d.saw, d.setBy), d.missed}}
	notice.Kind, notice.Time, notice.Value = Expiry, d.setAt, t.encode()
}

// borrowedTTL marks that notice.
const borrowedTTL = -1

// noteBorrowed has a batch say that it saw its document stand in spite of some.
func (ed *editor) noteBorrowed() {
	s := ed.found
	for k := 0; k < len(s.incarnations) && s.clears; k++ {
		for at := range s.clearings(&s.incarnations[k]) {
			if e := &s.entries[at]; endingOf(e).borrowed {
				ed.draft.lifespan.gone.saw = raise(ed.draft.lifespan.gone.saw, e.Dot())
			}
		}
	}
}

// borrowedBit is [ending.borrowed] in the first byte of an End, which is quicker to test than to decode.
const borrowedBit = 1 << 7

// lender is the incarnation that has a batch's deadline, if the batch does not write to it, and so does not fall to its delete.
func (r *record) lender(p *part) (_ life, borrows bool) {
	id := p.lifespan.setBy.incarnation
	if !p.is(hasLifespan) || id == (clock.Dot{}) || r.owns(id) || slices.Contains(p.edited, id) {
		return "", false
	}
	return lifeOf(p.key, id), true
}

// mayLoseItsDeadline reports whether a delete of that one may uncover an Expiry of which the batch had not heard.
func (r *Replay) mayLoseItsDeadline(batch *record, p *part, hidden *Entry) bool {
	l, borrows := batch.lender(p)
	return borrows && l != lifeAt(hidden) && !r.format.Before(epoch.Format10) && len(r.enders(l)) > 0
}
