package crdt

import (
	"cmp"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A discard drops an entry for good, though the verdict that put it in the quarantine may yet change.
//
// If the entry is there because a claim has lost, the discard keeps that claim from standing again. Only an epoch that has the claim
// and lacks the discard can overrule that.
//
// If it is there because a claim stands, nothing can make that certain. And once the write has taken effect, what it replaced cannot be
// brought back. So such an entry is not discarded until an epoch has decided that claim.

// ErrMayTakeEffect refuses that discard.
var ErrMayTakeEffect = errors.New("the write lost to a claim that is not final, so it may yet take effect. Discard it after the next epoch: `tideline compact` makes one")

// CheckDiscard returns [ErrMayTakeEffect] for such an entry.
func (s *State) CheckDiscard(h *Held) error {
	l := s.incarnation(h.Incarnation)
	if l == nil {
		return nil
	}
	mayFall := func(root *incarnation) bool { return s.status[root.createdAt].mayFall }
	if l.provisional && !l.cleared || s.lostToRoot(l) && slices.ContainsFunc(s.roots, mayFall) {
		return ErrMayTakeEffect
	}
	return nil
}

// noteDiscard is for a record that has just been taken. It need not wait for the claims that it names.
func (r *Replay) noteDiscard(rec *record) {
	if rec.parts[0].settling&keepsClaimsDown == 0 {
		return
	}
	for _, d := range rec.after {
		if d.needs == mustFall {
			r.items.Set(discardedList+dotKey(d.txn()), "")
			r.hasDiscards = true
			r.rejudge(d.txn())
		}
	}
}

// isDiscarded reports whether a discard keeps a transaction from standing.
func (r *Replay) isDiscarded(id clock.Dot) bool {
	return r.hasDiscards && r.has(discardedList, dotKey(id))
}

// rememberedDiscards is how many of a document's discarded claims a snapshot knows of, besides each writer's last. A contested key may have thousands.
const rememberedDiscards = 16

// recentDiscards returns their Settles. A late claim that rests on one must find that it fell: see [baseline.fellAndWent].
func (f *folder) recentDiscards() (recent []*retried) {
	for _, by := range f.copies.settles {
		if by.stands && by.is(ofALostClaim) && !by.is(retries) && len(f.roots) > 0 {
			recent = append(recent, by)
		}
	}
	slices.SortFunc(recent, func(a, b *retried) int {
		return cmp.Or(cmp.Compare(f.entries[b.at].Time, f.entries[a.at].Time), b.dot.Compare(a.dot))
	})
	return recent[:min(len(recent), rememberedDiscards)]
}
