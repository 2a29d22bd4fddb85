package crdt

import (
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Damage may destroy every copy of a delete, and spare a later claim on its key. The claim's document then ousts the old
// one (see [State.chooseRoots]), and no End tells the batches that raced the delete to fall.
//
// But the claim's record says which incarnations were dead, and it has no turn before their Ends have arrived or
// been given up. So where it finds none, it speaks for the lost one. For that it repeats which batches they saw.

// repeatedEnd is what a claim says of the unconditional deletes of one of its dead incarnations.
type repeatedEnd struct {
	incarnation clock.Dot
	saw         []clock.Dot // for each writer, the last batch that they saw, before any that they missed
}

// isPlain reports whether an End is that of such a delete. A clearing may make an incarnation dead too, but it fells nothing.
func (d ending) isPlain() bool { return !d.claimed && !d.clears }

// repeatEnds fills in [part.deleted].
func (ed *editor) repeatEnds() {
	d := ed.draft
	d.deleted = nil
	for _, id := range d.dead {
		l := ed.incarnation(id)
		if l == nil {
			continue
		}
		repeated, found := repeatedEnd{incarnation: id}, false
		for end := range ed.ends(l) {
			if detail := endingOf(end); detail.isPlain() && !ed.outlook.Committed(end.Dot()) {
				repeated.saw, found = joinContexts(repeated.saw, detail.beforeAnyMissed()), true
			}
		}
		if found {
			d.flags, d.deleted = d.flags|repeatsEnds, append(d.deleted, repeated)
		}
	}
}

// beforeAnyMissed cuts a witness down so that it needs no exceptions, of which there may be thousands.
func (w witness) beforeAnyMissed() []clock.Dot {
	saw := slices.Clone(w.saw)
	for _, missed := range w.missed {
		if i, found := findDot(saw, missed.Writer); found {
			saw[i].Seq = min(saw[i].Seq, missed.Seq-1)
		}
	}
	return saw
}

// noteDead is for a transaction that has just been given its turn, or another verdict. Of those
// that call one incarnation dead, the least speaks for it, and for its writer's earlier ones that no other names.
func (r *Replay) noteDead(rec *record) {
	for i := range rec.parts {
		p := &rec.parts[i]
		for k, isFirst := 0, true; k < len(p.dead) && p.claimsKey(); k++ {
			item := deadList + string(lifeOf(p.key, p.dead[k]))
			if least, found := r.items.Get(item); !found || dotKey(rec.id) <= least {
				if r.items.Set(item, dotKey(rec.id)); isFirst {
					r.listUnended(p)
				}
				isFirst = false
				r.rejudgeUnended(p.key, p.dead[k])
			}
		}
	}
}

// rejudgeUnended queues the batches that edit the incarnations for which a claim now speaks, where those lack a plain End.
func (r *Replay) rejudgeUnended(key string, dead clock.Dot) {
	after := clock.Dot{Writer: dead.Writer}
	if rest, _, found := r.items.Before(deadList+keyItem(key), dotKey(dead)); found && dotOfKey(rest).Writer == dead.Writer {
		after = dotOfKey(rest)
	}
	for {
		rest, _, found := r.items.After(editorList+keyItem(key), dotKey(after)+dotKey(clock.Dot{Writer: math.MaxUint64, Seq: math.MaxUint64}))
		if !found || dotOfKey(rest).Compare(dead) > 0 {
			return
		}
		after = dotOfKey(rest)
		if l := lifeOf(key, after); !slices.ContainsFunc(r.enders(l), ender.isPlain) {
			for stake := range r.stakesIn(l) {
				r.rejudge(stake.batch)
			}
		}
	}
}

// calledDeadBy returns the claim that speaks for an incarnation's End, if there is one.
func (r *Replay) calledDeadBy(key string, incarnation clock.Dot) (claim clock.Dot, found bool) {
	rest, least, found := r.items.After(deadList+keyItem(key), dotKey(clock.Dot{Writer: incarnation.Writer, Seq: incarnation.Seq - 1}))
	if !found || dotOfKey(rest).Writer != incarnation.Writer {
		return claim, false
	}
	return dotOfKey(least), true
}

// racedALostEnd reports whether a batch edits an incarnation that was ended without sight of it, by a delete that damage has taken.
// If the claim has fallen by the batch's turn, the old document is back, and may be written to. So it may if the claim is sure to fall.
func (r *Replay) racedALostEnd(at turn, edits *part, incarnation clock.Dot) bool {
	batch, key := at.Txn, edits.key
	id, found := r.calledDeadBy(key, incarnation)
	if !found || id == batch {
		return false
	}
	enders := r.enders(lifeOf(key, incarnation))
	if slices.ContainsFunc(enders, ender.isPlain) {
		return false
	}
	t := r.txn(id)
	claim := r.record(t, new(recordDecoder))
	i := slices.IndexFunc(claim.parts, func(p part) bool { return p.key == key })
	if i < 0 || t.Turn().Before(at) && t.Verdict != Stands || r.restsOnTheFallen(t, claim, edits.base) {
		return false
	}
	p := &claim.parts[i]
	if k := slices.IndexFunc(p.deleted, func(end repeatedEnd) bool { return end.incarnation == incarnation }); k >= 0 {
		return !covers(p.deleted[k].saw, batch)
	}
	// It also covers its writer's earlier incarnations. Those must have been deleted too, if nothing else says why they were gone.
	hadFallen := func(d dependency) bool {
		return d.needs == mustFall && d.Writer == incarnation.Writer && d.first <= incarnation.Seq && incarnation.Seq <= d.Seq
	}
	isNamed := slices.Contains(slices.Concat(p.dead, p.incarnations, p.doubtful), incarnation)
	return len(enders) == 0 && !isNamed && !slices.ContainsFunc(claim.after, hadFallen)
}

// restsOnTheFallen reports whether a claim needs a transaction to stand, and a key's snapshot says that it fell.
// If that was the delete, its End is missing because it never took effect, and not by damage.
func (r *Replay) restsOnTheFallen(t *txn, claim *record, base *baseline) bool {
	return !r.resumed(t) && slices.ContainsFunc(claim.after, func(d dependency) bool {
		return d.needs == mustStand && d.first != 0 && r.undecided(d) == nil && base.fell(d.txn(), d.Seq) && !base.stillHas(d.Dot)
	})
}
