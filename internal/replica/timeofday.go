package replica

import (
	"sync/atomic"
	"time"
)

// timeOfDay is the machine's wall clock, checked against the neighbours'.
type timeOfDay struct {
	own, steady func() time.Time
	// agreed is nil with fewer than two neighbours, as one cannot say which clock is wrong.
	agreed atomic.Pointer[clockReading]
}

// clockReading is the time of day at one moment of the steady clock. So it stays true
// when the wall clock is set.
type clockReading struct{ timeOfDay, at time.Time }

// then is the time of day at a later moment of the steady clock.
func (c *clockReading) then(later time.Time) time.Time { return c.timeOfDay.Add(later.Sub(c.at)) }

// TimeOfDay is the time by which the node stamps writes and judges deadlines. It is the
// machine's own, unless most neighbours say that this is wrong. A clock that is an hour
// slow would otherwise write documents that have expired already, and one that is fast
// would take live documents for absent. It is safe for concurrent use.
func (r *Replica) TimeOfDay() time.Time {
	t := &r.timeOfDay
	own := t.own()
	if reading := t.agreed.Load(); reading != nil {
		if agreed := reading.then(t.steady()); own.Sub(agreed).Abs() > maxClockOffset {
			return agreed
		}
	}
	return own
}

func (r *Replica) readNeighboursClocks() {
	t := &r.timeOfDay
	now, last := t.steady(), t.agreed.Load()
	if last != nil && now.Sub(last.at) < time.Second {
		return // heartbeats bring little news in less, and a hub has hundreds of neighbours
	}
	neighbours := r.mesh.Neighbours()
	if len(neighbours) < 2 {
		t.agreed.Store(nil)
		return
	}
	// Round drops the steady reading, which a comparison of two times would otherwise go by.
	agreed := t.own().Round(0).Add(-clockOffset(neighbours))
	// Each step back starts a search for documents that are no longer expired, so noise is not followed.
	if last != nil && last.then(now).Sub(agreed).Abs() < maxClockOffset/10 {
		agreed = last.then(now)
	}
	t.agreed.Store(&clockReading{agreed, now})
}
