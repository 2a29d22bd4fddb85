package crdt

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A claim must not undo any part of a final batch that it had not seen. Where the batch had a condition,
// the snapshot keeps its claim. Where it only edited the document, the fold leaves a seal. A conditional
// delete, or a conditional deadline that shortens the document's life, falls unless its witness names that batch.

// Seal is the kind of that entry. It shares its number with Record, which lies only under [TxnPrefix].
// Its change is the first of its writer's last such batch, and its Time its round: each fold that
// seals an incarnation counts one more. If the document had an Expiry, its value is that one's Time,
// and the deadline that the batch had accepted.
const Seal = Record

// maxSeals is how many writers' seals an incarnation keeps, besides the rest of the round that left the oldest.
// Nothing says whether a claim from before the dropped ones had seen their batches, so it falls.
const maxSeals = 64

// sealRound is the last round of an incarnation's seals that a claim's writer had in its epoch.
type sealRound struct {
	incarnation clock.Dot
	round       int64
}

// lastRound is zero for an incarnation that has no seals.
func (s *State) lastRound(l *incarnation) (round int64) {
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Seal; i++ {
		if s.entries[i].Kind == Seal {
			round = max(round, s.entries[i].Time)
		}
	}
	return round
}

// cutShort notes that an edit with a condition deletes its document, or gives it a deadline.
func (ed *editor) cutShort() {
	d := ed.draft
	d.flags, d.sealed = d.flags|cutsShort, nil
	for i := range ed.incarnations {
		if round := ed.lastRound(&ed.incarnations[i]); round > 0 {
			d.sealed = append(d.sealed, sealRound{ed.incarnations[i].id, round})
		}
	}
}

// isSealedAgainst reports whether an Expiry would end the document sooner than a seal's batch had accepted.
func isSealedAgainst(seal, expiry *Entry) bool {
	setAt, deadline := int64(math.MinInt64), int64(0)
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
	done, round := make([]bool, len(f.guards.list)), f.lastRound(l)+1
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
		if done[st.guard] = true; e != l.first && f.at.isWhole(e.txn()) {
			seal := Entry{Incarnation: l.id, Kind: Seal, Writer: e.Writer, Seq: e.txn().Seq, Time: round}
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
			var checked clock.Dot // [anyTwin] has the seals of several incarnations
			for _, seal := range r.notices(sealList + l) {
				if !end.sawStanding(seal.Dot()) || seal.Incarnation != checked && r.hasOutlivedItsSeals(p, seal.Incarnation) {
					return true
				}
				checked = seal.Incarnation
			}
		}
	}
	for _, e := range r.notices(setterList + dotKey(id) + keyItem(p.key)) {
		document := append(lifetimeOf(e).incarnations, e.Incarnation)
		if e.Deadline() != 0 && slices.ContainsFunc(document, func(l clock.Dot) bool { return r.hasOutlivedItsSeals(p, l) }) {
			return true
		}
		for _, seal := range r.notices(sealList + keyItem(p.key)) {
			if slices.Contains(document, seal.Incarnation) && seal.Writer != e.Writer && isSealedAgainst(seal, e) && !lifetimeOf(e).sawStanding(seal.Dot()) {
				return true
			}
		}
	}
	return false
}

// hasOutlivedItsSeals reports whether an incarnation may have dropped a seal that was left after the epoch of a part's writer.
func (r *Replay) hasOutlivedItsSeals(p *part, incarnation clock.Dot) bool {
	var known int64
	if i := slices.IndexFunc(p.sealed, func(s sealRound) bool { return s.incarnation == incarnation }); i >= 0 {
		known = p.sealed[i].round
	}
	kept := 0
	for _, seal := range r.notices(sealList + string(lifeOf(p.key, incarnation))) {
		if kept++; seal.Time <= known+1 { // rounds are dropped whole, oldest first
			return false
		}
	}
	return kept >= maxSeals
}
