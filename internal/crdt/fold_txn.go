package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// This is what a fold keeps of transactions: the claims that later ones are judged by, and those that wait or have fallen.

// awaitsLosers reports whether a delete saw rivals lose that the cut does not hold.
func (f *folder) awaitsLosers(l *incarnation) bool {
	for end := range f.ends(l) {
		if !allKnown(endingOf(end).unshown, f.at) {
			return true
		}
	}
	return false
}

// mayYetBeClaimed reports whether a claim on an incarnation that arrives later will be judged on its merits.
func (f *folder) mayYetBeClaimed(l *incarnation) bool {
	return l.fate == standing || l.mayStandAgain() || f.isVacant(l) || f.awaitsLosers(l) || f.isAwaited(l)
}

// wasReleased reports whether a claim has ended an incarnation. The snapshot drops that claim, so it
// must drop those that it displaced too, or they would hold the key again.
func (f *folder) wasReleased(l *incarnation) bool {
	for end := range f.ends(l) {
		if endingOf(end).claimed {
			return true
		}
	}
	return false
}

// keepClaims keeps the claims that later ones must have seen.
func (f *folder) keepClaims() {
	if len(f.entries) == 0 || f.entries[0].Incarnation != (clock.Dot{}) {
		return
	}
	taken := map[Path]bool{}
	for _, i := range f.claims(f.inForce) {
		e := &f.entries[i]
		if e.Kind != Claim || e.Path.claimedByAny(taken) {
			continue
		}
		h := holderOf(e)
		if l := f.incarnation(h.incarnation); l != nil && !h.released && f.mayYetBeClaimed(l) && !f.wasReleased(l) {
			taken[e.Path] = true
			f.keep(*e)
		}
	}
	f.out = inSlotOrder(f.out)
}

// undecidedAndFallen carries over the transactions that do not stand. A key may have
// thousands, so it joins them to the rest in order, and leaves little to be sorted.
func (f *folder) undecidedAndFallen() {
	if !f.guarded {
		return
	}
	f.out = inSlotOrder(f.out)
	stood := len(f.out)
	var settled []Entry
	var fallen []int32 // positions in the guards
	noted := make([]bool, len(f.guards.list))
	for i, e := range f.entries {
		st := f.status[i]
		fell := st.verdict == Falls
		if f.outlasts(i) {
			if fell && e.Kind != Removal && e.Kind != Shard { // see [State.wasOverwritten] and [inSeries]
				e.CausalContext = nil
			}
			if fell && e.Kind == Settle {
				e = f.withStranded(e)
			}
			if fell && e.Kind == Claim {
				e.Value = holdOf(&e)
			}
		} else if fell && e.Kind == Shard && f.keepsCounter(&e) {
			// A set may have seen these increments while they stood. If it arrives later and
			// finds them gone, it takes them to be part of the sum. So they stay, settled.
			settled = append(settled, Entry{Incarnation: txnGroup(e.txn()), Kind: Settle, Writer: e.Writer, Seq: e.Seq, Value: settling{upto: e.Dot()}.encode()})
		} else if fell && f.mayBeBuiltOn(i) {
			// A claim that rests on this edit may be yet to come, and must find that it fell.
			// So a trace stays, of a kind that the quarantine does not list.
			e = Entry{Incarnation: e.Incarnation, Kind: Lost, Writer: e.Writer, Tag: e.Tag, Guarded: true, Seq: e.Seq}
		} else {
			continue
		}
		f.out = append(f.out, e)
		if fell && !noted[st.guard] {
			noted[st.guard], fallen = true, append(fallen, st.guard)
		}
	}
	if len(f.out) == stood {
		return
	}
	f.spare = Join(f.spare[:0], f.out[:stood], inSlotOrder(f.out[stood:]))
	f.out = Join(f.out[:0], f.spare, inSlotOrder(append(f.verdictsOn(fallen), settled...)))
}

// mayBeBuiltOn reports whether entry i is an edit without a condition, in a document that may yet be claimed.
// Of an edit with one, the snapshot's claims tell that it fell: see [mustHold].
func (f *folder) mayBeBuiltOn(i int) bool {
	e := &f.entries[i]
	isEdit := e.Kind == Value || e.Kind == Removal || e.Kind == End || e.Kind == Lost || e.Kind == Create && !f.at.NewFormat.Before(epoch.Format10)
	if l := f.incarnation(e.Incarnation); !isEdit || l == nil || !f.mayYetBeClaimed(l) {
		return false
	}
	return !f.claimedByItsTxn(e)
}

// verdictsOn returns the entries that say that some transactions fell, and why.
func (f *folder) verdictsOn(fallen []int32) []Entry {
	slices.SortFunc(fallen, func(i, j int32) int {
		a, b := f.guards.list[i].id, f.guards.list[j].id
		return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(a.Writer, b.Writer))
	})
	seen := f.State
	if f.at.Doubt > 0 && f.dependsOnTheTime(f.at.Time) { // the reasons last, so they go by the time that was agreed
		seen = new(State)
		seen.weigh(f.entries, f.at, present{f.at.Time, f.at.Time})
	}
	q, entries := seen.gather(false), make([]Entry, len(fallen))
	for i, guard := range fallen {
		txn := f.guards.list[guard].id
		entries[i] = Entry{Incarnation: txnGroup(txn), Kind: Lost, Writer: txn.Writer}
		if earlier := f.guards.list[guard].lost; earlier != 0 { // see [fall.stoodUpto]
			entries[i].Seq = f.entries[earlier-1].Seq
		} else if f.at.resumed(txn) {
			entries[i].Seq = f.at.Parent[txn.Writer]
		}
		if at := q.ofGuard[guard]; at != 0 {
			entries[i].Value = string([]byte{byte(q.held[at-1].Reason)})
		}
	}
	return entries
}

// keepsCounter reports whether anything may yet be counted or claimed in a shard's field.
func (f *folder) keepsCounter(shard *Entry) bool {
	if l := f.incarnation(shard.Incarnation); l != nil && (l.fate == orphaned || l.cleared || f.mayYetBeClaimed(l)) {
		return true
	}
	return slices.ContainsFunc(f.out, func(e Entry) bool { return !e.Guarded && e.Kind >= Shard && CompareField(&e, shard) == 0 })
}
