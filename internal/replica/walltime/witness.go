package walltime

import (
	"time"
)

// The time that a node goes by leaps ahead if slow clocks are set, and then no time to live has run out meanwhile. But it does
// the same when a machine that was paused hears its neighbours, and then some have. Only a neighbour's past can tell which.

// longKnown is how long a neighbour must have been known to speak for a leap, unless its clock was seen to be set. A machine
// that was paused goes by its new neighbours sooner than that.
const longKnown = 30 * time.Second

// steadyClocksDifferOneIn is far more than the rates of any two do.
const steadyClocksDifferOneIn = 1000

// acquaintance is what a node remembers of one run of another depot, across any number of links.
type acquaintance struct {
	run           uint64
	metAt, seenAt time.Time
	// These are as of seenAt. See [mesh.Neighbour].
	timeOfDay, started, clockAtStart time.Time
	clockError                       time.Duration

	wasSet bool
	// paused is how much more time its steady clock has counted than this node's, since the last leap.
	paused time.Duration
}

// acquaintances are by name.
type acquaintances map[string]*acquaintance

func (all acquaintances) meet(p poll, now time.Time) {
	for _, n := range p.Neighbours {
		a := all[n.Name]
		if n.Started.IsZero() {
			continue
		} else if a == nil || a.run != n.Run {
			a = &acquaintance{run: n.Run, metAt: now}
			all[n.Name] = a
		} else {
			a.wasSet = a.wasSet || n.ClockAtStart.Sub(a.clockAtStart).Abs() > maxDrift
			if gained := a.started.Sub(n.Started); gained > maxDrift+a.clockError+n.ClockError+now.Sub(a.seenAt)/steadyClocksDifferOneIn {
				a.paused += gained
			}
		}
		a.seenAt, a.timeOfDay, a.started, a.clockAtStart, a.clockError = now, p.wall.Add(n.ClockOffset), n.Started, n.ClockAtStart, n.ClockError
	}
}

// shows reports whether it is a neighbour now, and its clock is about at a time.
func (a *acquaintance) shows(timeOfDay time.Time, within time.Duration, now time.Time) bool {
	since := now.Sub(a.seenAt)
	return since <= 2*hearEvery && a.timeOfDay.Add(since).Sub(timeOfDay.Round(0)).Abs() <= within
}

// anyShows reports whether a neighbour's clock shows a time, as nearly as can be told.
func (all acquaintances) anyShows(timeOfDay, now time.Time) bool {
	for _, a := range all {
		if a.shows(timeOfDay, maxDrift+a.clockError, now) {
			return true
		}
	}
	return false
}

// anySetTo reports whether a neighbour's clock was set while it ran, and now shows a time.
func (all acquaintances) anySetTo(timeOfDay, now time.Time) bool {
	for _, a := range all {
		if a.wasSet && a.shows(timeOfDay, maxOffset, now) {
			return true
		}
	}
	return false
}

// explain returns how much of a leap ahead was a pause of this machine, if any neighbour whose clock shows the new time can say.
func (all acquaintances) explain(leap time.Duration, to, now time.Time) (paused time.Duration, known bool) {
	paused = leap
	for _, a := range all {
		if a.shows(to, min(leap/2, maxOffset), now) && (a.wasSet || a.paused > 0 || now.Sub(a.metAt) >= longKnown) {
			paused, known = min(paused, a.paused), true
		}
		a.paused = 0
	}
	return paused, known
}
