package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// A claim that finds a hold expired beats the renewals that no epoch holds, though they came first.
// A lone renewal just goes with its document. A batch cannot, or it would stand in part. It must fall
// if the takeover stands, and only then. But its turn comes before the takeover's.
//
// So the batch yields, on trial. If the takeover falls all the same, it is overturned: the replay
// goes back, and no batch yields to that one again. Takeovers are overturned one at a time, earliest
// first, and each time every verdict is settled. So the result depends on nothing but the transactions.
//
// A plain delete or deadline has no turn, and so counts in every trial. Its writer saw only the verdicts that
// came out of those, and might undo them by writing. So it bars the takeovers that it saw overturned from any further trial.

// yields reports whether a batch falls to a later takeover of one of its documents. It goes by the earliest.
func (r *Replay) yields(at turn, batch *record) bool {
	var first *txn
	for i := range batch.parts {
		p := &batch.parts[i]
		if !p.seat.isListed {
			continue
		}
		for _, incarnation := range p.edited {
			for _, end := range r.enders(lifeOf(p.key, incarnation)) {
				if !end.takesOver || end.sawStanding(batch.id) {
					continue
				}
				t := r.find(end.txn)
				if t != nil && t.HasTurn && at.Before(t.Turn()) && (first == nil || t.Turn().Before(first.Turn())) && r.mayTakeOver(t, p) {
					first = t
				}
			}
		}
	}
	if first != nil {
		r.items.Set(yielderList+dotKey(first.ID)+dotKey(batch.id), "")
		r.items.Set(yieldedList+dotKey(batch.id), dotKey(first.ID))
		r.docket.Due.Add(first)
		r.hasYielded = true
	}
	return first != nil
}

// mayTakeOver reports whether a takeover of a part's key is worth a trial. After an outage
// most have lost to a renewal in an epoch, and that needs none.
func (r *Replay) mayTakeOver(t *txn, of *part) bool {
	if r.has(overturnedList, dotKey(t.ID)) || r.has(barredList, dotKey(t.ID)) {
		return false
	}
	rec := r.record(t, new(recordDecoder))
	for i := range rec.parts {
		if p := &rec.parts[i]; p.key == of.key {
			p.base = of.base
			return !r.tookOverTooSoon(t.ID, p)
		}
	}
	return false
}

// stopYielding is for a transaction that is about to be judged again.
func (r *Replay) stopYielding(id clock.Dot) {
	if !r.hasYielded {
		return
	}
	if takeover, found := r.items.Get(yieldedList, dotKey(id)); found {
		r.items.Delete(yieldedList, dotKey(id))
		r.items.Delete(yielderList, takeover, dotKey(id))
	}
}

// hasFailedItsTrial reports whether a transaction falls, though some batch has yielded to it.
func (r *Replay) hasFailedItsTrial(t *txn) bool {
	if !r.hasYielded || t.Verdict != Falls {
		return false
	}
	_, _, found := r.items.After(yielderList+dotKey(t.ID), "")
	return found
}

// overturn queues the batches that yielded to the earliest takeover that has failed. It reports whether there was one.
func (r *Replay) overturn() bool {
	for at := range r.drain(failedList) {
		if t := r.txn(docket.TurnOfKey(at).Txn); r.hasFailedItsTrial(t) {
			r.items.Set(overturnedList+dotKey(t.ID), "")
			if !r.isInATrial(t.Turn()) {
				r.lastOverturned = t.Turn()
			}
			r.overturned = append(r.overturned, t.ID)
			r.rejudgeYielders(t.ID)
			return true
		}
	}
	return false
}

func (r *Replay) rejudgeYielders(takeover clock.Dot) {
	for batch := range r.members(yielderList + dotKey(takeover)) {
		r.rejudge(dotOfKey(batch))
	}
}

// isInATrial reports whether a verdict at some turn could bear on a takeover that has been overturned.
func (r *Replay) isInATrial(at turn) bool {
	return len(r.overturned) > 0 && !r.lastOverturned.Before(at)
}

// reopenTrials forgets which takeovers were overturned, if what has arrived could have made a difference to any.
func (r *Replay) reopenTrials() {
	if next, found := r.docket.Due.First(); !found || !r.isInATrial(next) {
		return
	}
	r.overturned = nil
	for takeover := range r.drain(overturnedList) {
		for batch := range r.missedBy(r.docket.Enter(dotOfKey(takeover))) {
			r.rejudge(batch)
		}
	}
}

// barOverturned is for an edit of a write with no condition, and the entries that it has made.
func (ed *editor) barOverturned(out []Entry) {
	overturned, s := ed.outlook.Overturned(), ed.found
	if len(overturned) == 0 || ed.change.barring != nil || !slices.ContainsFunc(out, func(e Entry) bool { return e.BearsOnBatches() }) {
		return
	}
	for i := range s.entries {
		if s.status[i].mayFall && s.inForce(i) || s.mayYetStand(i) {
			ed.change.barring = ed.draft
			ed.draft.flags, ed.draft.barred = ed.draft.flags|bars, slices.SortedFunc(slices.Values(overturned), clock.Dot.Compare)
			return
		}
	}
}

// noteBars is for a record that has just been taken. It need not wait for the takeovers that it names.
func (r *Replay) noteBars(rec *record) {
	for i := range rec.parts {
		for _, takeover := range rec.parts[i].barred {
			r.items.Set(barredList+dotKey(takeover), "")
			r.rejudge(takeover)
			if r.rejudgeYielders(takeover); len(r.overturned) > 0 {
				r.rejudge(r.lastOverturned.Txn) // which reopens the other trials
			}
		}
	}
}
