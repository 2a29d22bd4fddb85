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

// fullDiscardBytes is the size of a [settling.earlier] to which a fold adds no more.
const fullDiscardBytes = 32 << 10

// gatherDiscards has each writer's last discarded claim name its earlier ones, for as long as the document lasts. A late claim
// that rests on one must find that it fell: see [baseline.fellAndWent]. It returns the Settles that must stay, with their lists.
func (f *folder) gatherDiscards() map[*retried]settledClaims {
	if !f.at.keepsBy(discardsAreGathered) {
		return f.recentDiscards()
	}
	var exists, hasLasted bool // a claim that an earlier epoch had decided wrote nothing to a document that has been created since
	for i := range f.incarnations {
		if l := &f.incarnations[i]; l.fate == standing || l.mayStandAgain() {
			exists, hasLasted = true, hasLasted || f.at.Committed(l.id)
		}
	}
	gathered, byWriter := map[*retried]settledClaims{}, map[clock.WriterID][]*retried{}
	for _, by := range f.copies.settles {
		isOld := !f.entries[by.at].Guarded && f.at.Committed(by.upto)
		switch {
		case !by.stands || !by.is(ofALostClaim) || by.is(retries) || !exists || isOld && !hasLasted:
		case len(by.earlier) >= fullDiscardBytes:
			gathered[by] = by.earlier
		default:
			byWriter[by.upto.Writer] = append(byWriter[by.upto.Writer], by)
		}
	}
	for _, discards := range byWriter {
		last := slices.MaxFunc(discards, func(a, b *retried) int { return a.upto.Compare(b.upto) })
		var earlier []settledClaim
		for _, by := range discards {
			if earlier = append(earlier, by.earlier.list()...); by.upto != last.upto {
				earlier = append(earlier, settledClaim{f.entries[by.at].Incarnation.Seq, by.upto.Seq})
			}
		}
		slices.SortFunc(earlier, func(a, b settledClaim) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.last, b.last)) })
		gathered[last] = encodeClaims(slices.Compact(earlier))
	}
	return gathered
}

// rememberedDiscards is how many of a document's discarded claims a snapshot before format 11 knows of, besides each writer's last.
const rememberedDiscards = 16

// recentDiscards returns their Settles, which list no others.
func (f *folder) recentDiscards() map[*retried]settledClaims {
	var recent []*retried
	for _, by := range f.copies.settles {
		if by.stands && by.is(ofALostClaim) && !by.is(retries) && len(f.roots) > 0 {
			recent = append(recent, by)
		}
	}
	slices.SortFunc(recent, func(a, b *retried) int {
		return cmp.Or(cmp.Compare(f.entries[b.at].Time, f.entries[a.at].Time), b.dot.Compare(a.dot))
	})
	kept := map[*retried]settledClaims{}
	for _, by := range recent[:min(len(recent), rememberedDiscards)] {
		kept[by] = ""
	}
	return kept
}

// noteWent takes in the Settle of a transaction that had fallen.
func (b *baseline) noteWent(e *Entry) {
	d := settlingOf(e)
	for _, c := range append(d.earlier.list(), settledClaim{e.Incarnation.Seq, d.upto.Seq}) {
		b.fellAndWent = append(b.fellAndWent, dependency{Dot: clock.Dot{Writer: d.upto.Writer, Seq: c.last}, first: c.first})
	}
}
