package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// A claim falls if an earlier one has ended its document: see [part.lostItsDocument]. The search for that one goes back to the
// last claim that was made on the same document. But the first claim on a plain creation has none, and would go through every
// claim that its key has had. So the docket also has, by incarnation, the claims that end each.

// lostItsDocument is [part.lostItsDocument] for the holders before a turn.
func (r *Replay) lostItsDocument(at turn, p *part) bool {
	isReleased := func(id clock.Dot) bool { return r.docket.IsReleasedBefore(r.docket.LifeOf(p.seat.key, id), at) }
	return p.lostItsDocument(func(yield func(holder) bool) {
		seen := 0
		for h := range r.allHolders(at, p) {
			if seen++; !yield(h) {
				return
			}
			if seen == docket.UsualDepth && !slices.ContainsFunc(p.incarnations, isReleased) {
				// It has not looked far enough for its lineup to tell it of a release that comes late.
				r.docket.AddTraits(p.seat.key, hasUnreleased)
				for _, id := range p.incarnations {
					r.items.Set(unreleasedList+string(lifeOf(p.key, id))+at.Key(), "")
				}
				return
			}
		}
	})
}

// tellOfRelease queues the later contenders that counted on there being none, if a part is one and has come to stand.
func (r *Replay) tellOfRelease(p *part, m *docket.Move) {
	if !p.claimsKey() || m.Stood || !m.Stands || r.docket.Traits(p.seat.key)&hasUnreleased == 0 {
		return
	}
	for _, id := range p.incarnations {
		list := unreleasedList + string(lifeOf(p.key, id))
		for at, _, found := r.items.After(list, m.At.Key()); found; at, _, found = r.items.After(list, at) {
			r.items.Delete(list, at)
			if t := r.txn(docket.TurnOfKey(at).Txn); t.Contends {
				r.docket.Due.Add(t)
			}
		}
	}
}
