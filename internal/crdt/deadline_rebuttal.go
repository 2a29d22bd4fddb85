package crdt

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A depot whose clock is far ahead finds a live hold expired, and takes it over. All depots must give that
// claim one verdict, so none may go by its own clock. Nor can they wait for a fold, since the holder cannot renew meanwhile.
//
// So a depot that knows the time writes a rebuttal: a Record with no parts, which says that
// at its timestamp it held one writer's changes up to some number. A takeover among those falls if
// it was premature then: its deadline was still ahead, and its timestamp was from the future.
//
// A few depots whose clocks are slow may bear each other out, and so think that they know the time. So no rebuttal
// fells a takeover whose own clock had been checked. Only a fold can, which goes by a majority of the voters.

// Rebut returns the change that rebuts a writer's premature takeovers, up to one of its changes.
func Rebut(held clock.Dot, by Author) Doc {
	rec := record{id: by.Dot, last: by.Seq, time: by.Time, after: []dependency{{Dot: held, needs: wasHeld}}}
	return Doc{Key: TxnKey(by.Dot), Entries: []Entry{rec.entry()}}
}

// earliestTime is the first time of day at which the transaction was not premature. It is zero unless it takes something over.
func (r *record) earliestTime() (earliest int64) {
	for i := range r.parts {
		for _, x := range r.parts[i].lapses {
			earliest = max(earliest, min(x.deadline, max(r.time, x.deadline)-clockSlack))
		}
	}
	return earliest
}

// Until makes the replay that of a fold, whose time is no later than this. That
// rebuts the takeovers that are still premature. It must be called before any transaction is taken.
func (r *Replay) Until(latest int64) *Replay {
	r.horizon = latest
	return r
}

const rankSign = 1 << 63

func timeKey(ms int64) string { return string(binary.BigEndian.AppendUint64(nil, uint64(ms)^rankSign)) }

// noteTakeover lists a new transaction, if a rebuttal could fell it.
func (r *Replay) noteTakeover(rec *record) {
	earliest := rec.earliestTime()
	switch r.latestTakeover = max(r.latestTakeover, earliest); {
	case earliest == 0:
	case r.horizon != 0 && earliest > r.horizon:
		r.items.Set(rebuttedList+dotKey(rec.id), "")
	case !slices.ContainsFunc(rec.parts, func(p part) bool { return p.is(clockChecked) }):
		r.items.Set(takeoverList+timeKey(earliest)+dotKey(rec.id), "")
		r.prematureUntil = max(r.prematureUntil, earliest)
	}
}

// takeover is the rest of a key in the [takeoverList].
type takeover string

func (t takeover) earliestTime() int64 { return int64(numberOfKey(string(t)) ^ rankSign) }
func (t takeover) txn() clock.Dot      { return dotOfKey(string(t[8:])) }

// prematureAt yields the takeovers that were premature at some time, and that nothing has rebutted, in order.
func (r *Replay) prematureAt(now int64) iter.Seq[takeover] {
	return func(yield func(takeover) bool) {
		rest, _, found := r.items.After(takeoverList, timeKey(now+1))
		for found && yield(takeover(rest)) {
			rest, _, found = r.items.After(takeoverList, rest)
		}
	}
}

// Premature returns, for each writer, its last takeover that needs rebutting by a depot which knows the time.
func (r *Replay) Premature(now int64) (last []clock.Dot) {
	for t := range r.prematureAt(now) {
		last = raise(last, t.txn())
	}
	return last
}

// HasPremature reports whether [Replay.Premature] may return any. It reads nothing.
func (r *Replay) HasPremature(now int64) bool { return r.prematureUntil > now }

// applyRebuttal is for any transaction that has just been given its turn. All that it names has been taken by then.
func (r *Replay) applyRebuttal(rec *record, timestamp int64) {
	if len(rec.after) != 1 || rec.after[0].needs != wasHeld {
		return
	}
	held, until := rec.after[0].Dot, min(r.prematureUntil, timestamp)
	for t := range r.prematureAt(timestamp) {
		id := t.txn()
		if id.Writer != held.Writer || id.Seq > held.Seq {
			until = t.earliestTime()
			continue
		}
		r.items.Delete(takeoverList + string(t))
		r.items.Set(rebuttedList+dotKey(id), "")
		r.rejudge(id)
		r.rejudgeEditors(r.docket.Enter(id))
	}
	r.prematureUntil = until
}
