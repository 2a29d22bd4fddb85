package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// park leaves a transaction until a change arrives.
func (r *Replay) park(t *txn, lacks clock.Dot) {
	r.items.SetIn(parkedList+dotKey(lacks), dotKey(t.ID), "")
	r.parked++
	if i, found := findDot(r.awaited, lacks.Writer); found {
		r.awaited[i].Seq = min(r.awaited[i].Seq, lacks.Seq)
	} else {
		r.awaited = slices.Insert(r.awaited, i, lacks)
	}
}

// unpark readies the transactions whose changes have arrived.
func (r *Replay) unpark(known Known) (err error) {
	still := r.awaited[:0]
	for _, first := range r.awaited {
		isAwaited := true
		for err == nil && isAwaited && known.Covers(first) {
			var item string
			item, _, isAwaited = r.items.After(parkedList, dotKey(first))
			if isAwaited = isAwaited && dotOfKey(item).Writer == first.Writer; isAwaited {
				first = dotOfKey(item)
			}
			if isAwaited && known.Covers(first) {
				err = r.step()
				r.items.Delete(parkedList, item)
				r.docket.Ready.Add(r.txn(dotOfKey(item[dotKeyBytes:])))
				r.parked--
			}
		}
		if isAwaited {
			still = append(still, first)
		}
	}
	r.awaited = still
	return err
}

// noteWaiting keeps the [waitingList], for a transaction that has yet to have a verdict.
func (r *Replay) noteWaiting(t *txn, rec *record, waits bool) {
	if waited := t.HasWaited && r.verdicts.Get(t.ID) == Waits; waited == waits {
		return
	}
	if len(rec.parts) == 1 && r.format != epoch.Format8 {
		r.include(waitingList+keyItem(rec.parts[0].key), dotKey(t.ID), "", waits)
	}
	if waits {
		r.docket.EditTxn(t.Ref).HasWaited = true
		r.verdicts.Set(t.ID, Waits)
		r.changed.addKeysOf(rec) // a fork may find that it stands at once
	}
}
