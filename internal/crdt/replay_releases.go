package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A claim falls if an earlier one has ended its document: see [part.lostItsDocument]. The search for that one goes back to the
// last claim that was made on the same document. But the first claim on a plain creation has none, and would go through every
// claim that its key has had. So the replay also lists, by incarnation, the standing claims that end each.

// lostItsDocument is [part.lostItsDocument] for the holders before a turn.
func (r *Replay) lostItsDocument(at turn, p *part) bool {
	return p.lostItsDocument(func(yield func(holder) bool) {
		seen := 0
		for h := range r.holdersOn(at, p, []Path{""}) {
			if seen++; !yield(h) {
				return
			}
			if seen == usualDepth && !r.isReleasedBefore(at, p) {
				// It has not looked far enough for its lineup to tell it of a release that comes late.
				for _, id := range p.incarnations {
					r.items.Set(unreleasedList+string(lifeOf(p.key, id))+string(at), "")
				}
				return
			}
		}
	})
}

// isReleasedBefore reports whether a claim on the whole key, which found any of a part's incarnations, stands before a turn.
func (r *Replay) isReleasedBefore(at turn, p *part) bool {
	return slices.ContainsFunc(p.incarnations, func(id clock.Dot) bool {
		_, _, found := r.items.Before(releaseList+string(lifeOf(p.key, id)), string(at))
		return found
	})
}

// reseatRelease brings the list up to date for one part, and queues the later contenders that counted on there being none.
func (r *Replay) reseatRelease(p *part, m move) {
	if p.quiet || !p.claimsKey() || m.stood == m.stands {
		return
	}
	for _, id := range p.incarnations {
		l := string(lifeOf(p.key, id))
		if r.include(releaseList+l, m.at, "", m.stands); !m.stands {
			continue
		}
		for at, _, found := r.items.After(unreleasedList+l, string(m.at)); found; at, _, found = r.items.After(unreleasedList+l, at) {
			if r.items.Delete(unreleasedList, l, at); r.txn(turn(at).txn()).contends {
				r.enqueue(turn(at))
			}
		}
	}
}
