package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// timeOfDay is the machine's wall clock, checked against other depots'.
type timeOfDay struct {
	own, steady func() time.Time
	// agreed is the last that other depots have said of the time. It is nil until they have.
	agreed atomic.Pointer[clockReading]
	readAt time.Time // when the neighbours' clocks were last looked at
}

// clockReading is the time of day at one moment of the steady clock. So it stays true
// when the wall clock is set.
type clockReading struct {
	timeOfDay, at time.Time
	// ahead is how far the wall clock was from it.
	ahead time.Duration
	// witnesses is how many neighbours bear it out now.
	witnesses int
}

// then is the time of day at a later moment of the steady clock.
func (c *clockReading) then(later time.Time) time.Time { return c.timeOfDay.Add(later.Sub(c.at)) }

// TimeOfDay is the time by which the node stamps writes and judges deadlines. It is the
// machine's own, unless other depots have shown this to be wrong. A clock that is an hour
// slow would otherwise write documents that have expired already, and one that is fast
// would take live documents for absent. It is safe for concurrent use.
func (r *Replica) TimeOfDay() time.Time {
	t := &r.timeOfDay
	own, reading := t.own(), t.agreed.Load()
	if reading == nil {
		return own
	}
	// Round drops the steady reading, which a comparison of two times would otherwise go by.
	wall, agreed := own.Round(0), reading.then(t.steady())
	// The steady clock stands still while a machine sleeps. So with nobody to ask,
	// a wall clock that leaps ahead is believed, but for the error that it had before.
	if leapt := wall.Add(-reading.ahead); reading.witnesses == 0 && wall.Sub(agreed) > maxClockOffset && leapt.After(agreed) {
		agreed = leapt
	}
	if wall.Sub(agreed).Abs() > maxClockOffset {
		return agreed
	}
	return own
}

// clockRight reports whether the wall clock agrees with the median of two or more neighbours'.
func (r *Replica) clockRight() bool {
	t := &r.timeOfDay
	reading := t.agreed.Load()
	return reading != nil && reading.witnesses >= 2 && t.own().Round(0).Sub(reading.then(t.steady())).Abs() <= maxClockOffset
}

func (r *Replica) readNeighboursClocks() {
	t := &r.timeOfDay
	now, last := t.steady(), t.agreed.Load()
	if last != nil && now.Sub(t.readAt) < time.Second {
		return // heartbeats bring little news in less, and a hub has hundreds of neighbours
	}
	t.readAt = now
	neighbours := slices.DeleteFunc(r.mesh.Neighbours(), func(n mesh.Neighbour) bool { return !n.ClockKnown })
	wall := t.own().Round(0)
	// One clock cannot say which of two is wrong, unless others bear it out.
	if len(neighbours) == 0 || len(neighbours) == 1 && !neighbours[0].ClockRight && neighbours[0].ClockOffset.Abs() > maxClockOffset {
		r.goWithoutWitnesses(last, wall, now)
		return
	}
	agreed := wall.Add(-clockOffset(neighbours))
	// Each step back starts a search for documents that are no longer expired, so noise is not followed.
	if last != nil && last.then(now).Sub(agreed).Abs() < maxClockOffset/10 {
		agreed = last.then(now)
	}
	t.agreed.Store(&clockReading{timeOfDay: agreed, at: now, ahead: wall.Sub(agreed), witnesses: len(neighbours)})
}

// goWithoutWitnesses keeps the last reading. If there has been none since the node started, it
// takes the epoch's time, should the wall clock be before that: the present cannot be earlier.
func (r *Replica) goWithoutWitnesses(last *clockReading, wall, now time.Time) {
	const enoughForAMedian = 3
	switch {
	case last != nil && last.witnesses > 0:
		remembered := *last
		remembered.witnesses = 0
		r.timeOfDay.agreed.Store(&remembered)
	case last == nil && r.manifest != nil && len(r.manifest.Voters) >= enoughForAMedian:
		if floor := time.UnixMilli(r.manifest.Time); floor.Sub(wall) > maxClockOffset {
			r.timeOfDay.agreed.Store(&clockReading{timeOfDay: floor, at: now})
		}
	}
}
