package main

import (
	"math"
	"slices"
	"time"
)

// These say what the deadlines of a shared key can have done. The rules that ask are in judge_mix.go.

// mayExpire says whether the deadline that k set was entitled to take m's value by a time.
// If that was taken away, a value that was due by it still goes with a later one.
func (h *history) mayExpire(m, k *move, t float64) bool {
	mayTakeItsPlace := func(next *move) bool {
		return h.mayBeDue(next, next, t) && h.mayOutlast(next, k) && !h.wasLifted(next, m)
	}
	return h.mayBeDue(m, k, t) && (!h.wasLifted(k, m) || h.some(mayTakeItsPlace))
}

// wasLifted says whether an epoch holds m's value with no deadline, together with k's own value, and so with the write that took k's deadline away.
func (h *history) wasLifted(k, m *move) bool {
	return slices.ContainsFunc(h.reads, func(e *Event) bool {
		return e.A().Final && e.A().Expires == "" && values{}.add(e.A().Doc)[m.value] && values{}.add(e.A().Doc)[k.value]
	})
}

// mayBeDue says whether the deadline that k set can have passed by a time, and covered m's value.
func (h *history) mayBeDue(m, k *move, t float64) bool {
	ttl, err := time.ParseDuration(k.TTL)
	inTime := k.t0+ttl.Seconds() <= t+0.05 && m.t0 <= k.T1+ttl.Seconds()+0.05
	return err == nil && inTime && (k == m || h.mayHaveSeen(k.write, m.write) || h.mayHaveSeen(m.write, k.write))
}

// mayOutlast says whether o can have given the document longer to live than k did.
func (h *history) mayOutlast(o, k *move) bool {
	longer, err := time.ParseDuration(o.TTL)
	if err != nil {
		return o.TTL == "never" || o.edit.Op == "put"
	}
	ttl, _ := time.ParseDuration(k.TTL)
	return o.T1+longer.Seconds()+0.05 > k.t0+ttl.Seconds() || h.mistimed(o.write) || h.mistimed(k.write)
}

// mayLackRenewal says whether a read can have found m's value expired because its node lacked a write that put the deadline off, or took it away.
// It cannot lack one that the read asked it to wait for.
func (h *history) mayLackRenewal(m *move, e *Event) bool {
	mayLack := func(o *move) bool {
		counts := o.t0 < e.T1 || o.TTL == "never" // a node that lacks the deadline may yet take it away
		return counts && !o.before(e) && !awaited(e, o.write) && !holds(h.clockBefore(e.Node, e.Run, e.T0), o.write)
	}
	return h.some(func(k *move) bool {
		return h.mayBeDue(m, k, e.T1) && h.some(func(o *move) bool { return o != k && h.mayOutlast(o, k) && mayLack(o) })
	})
}

// mayBeContested says whether k's deadline can have passed by a time, and raced a write other than m that gave the document longer to live.
func (h *history) mayBeContested(k, m *move, t float64) bool {
	return h.mayBeDue(k, k, t) && h.some(func(o *move) bool {
		return o != k && o != m && h.mayOutlast(o, k) && !h.surelyHeld(o.write, k.write) && !h.surelyHeld(k.write, o.write)
	})
}

// mayBeOverruled says whether a claim or a delete can have gone by k's deadline as past, for want of a write that had put that off.
// Either it found the document expired, or it was made on the one that took its place.
func (h *history) mayBeOverruled(k *move) bool {
	foundItExpired := func(c *move) bool {
		return h.mayHaveSeen(c.write, k.write) && h.mayBeDue(k, k, c.T1) && h.mayHaveFoundNone(c)
	}
	return h.some(func(taker *move) bool {
		goesByIt := func(c *move) bool { return (c == taker || h.mayHaveSeen(taker.write, c.write)) && foundItExpired(c) }
		lacks := func(renewal *move) bool {
			return renewal != k && renewal != taker && h.mayOutlast(renewal, k) &&
				!h.surelyHeld(k.write, renewal.write) && !h.surelyHeld(taker.write, renewal.write) && !h.surelyHeld(renewal.write, taker.write)
		}
		return (taker.claim || taker.ends()) && h.some(goesByIt) && h.some(lacks)
	})
}

// mayHaveFoundNone says whether the read before a move showed no document, or one that may have expired by the time of the move.
func (h *history) mayHaveFoundNone(m *move) bool {
	if m.conditional() {
		return m.IfAbsent
	}
	return m.pre == nil || m.pre.Status == 404 || h.deadlineIn(m.pre) <= m.T1+0.05
}

// deadlineIn is when a read said that its document expires, in the run's seconds. It is infinite if there is no deadline.
func (j *judge) deadlineIn(read *Event) float64 {
	at, err := time.Parse(time.RFC3339Nano, read.A().Expires)
	if err != nil {
		return math.Inf(1)
	}
	return float64(at.UnixMicro())/1e6 - j.wall
}

// deadlinesAround lists those that the reads just before and after a move showed, if they showed a document.
func (h *history) deadlinesAround(m *move) (deadlines []float64) {
	for _, e := range h.reads {
		if e.Op == m.Event.Op && e.Status == 200 {
			deadlines = append(deadlines, h.deadlineIn(e))
		}
	}
	return deadlines
}
