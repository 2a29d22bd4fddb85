package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A claim must not undo any part of a final batch that it had not seen. Where the batch had a condition,
// the snapshot keeps its claim. Where it only edited the document, the fold leaves a seal. A conditional
// delete, or a conditional deadline that shortens the document's life, falls unless its witness names that batch.

// Seal is the kind of that entry. It shares its number with Record, which lies only under [TxnPrefix].
// Its change is the first of its writer's last such batch, and its Time the epoch's. If the document
// had an Expiry, its value is that one's Time, and the deadline that the batch had accepted.
const Seal = Record

// maxSeals is how many writers' seals an incarnation keeps, besides the rest of the epoch that left the oldest. A claim that has
// missed an older one has been cut off since before it was final, and all the later batches would have had to reach it even so.
const maxSeals = 64

// isSealedAgainst reports whether an Expiry would end the document sooner than a seal's batch had accepted.
func isSealedAgainst(seal, expiry *Entry) bool {
	var setAt, deadline int64
	if r := wire.NewReader(seal.Value); r.Len() > 0 {
		setAt, deadline = r.Varint(), r.Varint()
	}
	return expiry.Deadline() != 0 && expiry.Time >= setAt && (deadline == 0 || expiry.Deadline() < deadline)
}

// keepSeals carries over an unended incarnation's seals, and adds those of the batches that are now final.
func (f *folder) keepSeals(l *incarnation) {
	var seals []Entry
	for i := l.lo; i < l.hi && f.entries[i].Kind <= Seal; i++ {
		if f.entries[i].Kind == Seal {
			seals = append(seals, f.entries[i])
		}
	}
	if f.guarded {
		seals = Squash(append(seals, f.newSeals(l)...))
	}
	if len(seals) > maxSeals {
		slices.SortFunc(seals, func(a, b Entry) int { return cmp.Or(cmp.Compare(b.Time, a.Time), cmp.Compare(a.Writer, b.Writer)) })
		oldest := seals[maxSeals-1].Time
		seals = slices.DeleteFunc(seals, func(e Entry) bool { return e.Time < oldest })
	}
	f.out = append(f.out, seals...)
}

func (f *folder) newSeals(l *incarnation) (seals []Entry) {
	done := make([]bool, len(f.guards.list))
	for i := 0; i < len(f.entries) && f.entries[i].Incarnation == (clock.Dot{}); i++ {
		if f.entries[i].Kind == Claim && f.entries[i].Guarded {
			done[f.status[i].guard] = true
		}
	}
	for i := l.lo; i < l.hi; i++ {
		e, st := &f.entries[i], f.status[i]
		if !st.mayFall || !f.inForce(i) || done[st.guard] {
			continue
		}
		// Nobody edits an incarnation without having seen its creation.
		if done[st.guard] = true; e.Kind != Create && f.at.isWhole(e.txn()) {
			seal := Entry{Incarnation: l.id, Kind: Seal, Writer: e.Writer, Seq: e.txn().Seq, Time: f.at.Time}
			if f.term.setBy != nil {
				seal.Value = string(wire.AppendVarint(wire.AppendVarint(nil, f.term.setBy.Time), f.acceptedBy(e, l.id)))
			}
			seals = append(seals, seal)
		}
	}
	return seals
}

// breaksASeal reports whether a part's conditional delete or deadline would tear a final batch.
func (r *Replay) breaksASeal(id clock.Dot, p *part) bool {
	for l := range r.members(endedList + dotKey(id) + keyItem(p.key)) {
		l = keyItem(p.key) + l
		for _, end := range r.enders(life(l)) {
			if end.txn != id || !end.claimed || end.clears {
				continue
			}
			for _, seal := range r.notices(sealList + l) {
				if !end.sawStanding(seal.Dot()) {
					return true
				}
			}
		}
	}
	for _, e := range r.notices(setterList + dotKey(id) + keyItem(p.key)) {
		for _, seal := range r.notices(sealList + keyItem(p.key)) {
			isItsDocument := seal.Incarnation == e.Incarnation || slices.Contains(lifetimeOf(e).incarnations, seal.Incarnation)
			if isItsDocument && seal.Writer != e.Writer && isSealedAgainst(seal, e) && !lifetimeOf(e).sawStanding(seal.Dot()) {
				return true
			}
		}
	}
	return false
}
