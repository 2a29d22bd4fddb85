package relay

import (
	"slices"
	"time"

	"tideline/internal/clock"
)

// A backlog can come faster than a slow node can write it out. Refusing it would
// waste the uplinks that brought it, and taking it would leave the store no room
// for live changes, or the loop no time. So while either is short the node asks for
// no more runs, and those already on their way wait here, packed.
type parked struct {
	runs  []parkedRun // oldest first
	bytes int
	// paidAt is when the time spent on runs will have come down to their share.
	paidAt time.Time
}

const (
	// Runs may take runsShare of the loop's time, and runsBurst more at a stretch,
	// while at least busyRate live changes a second would be waiting behind them.
	runsShare = 0.6
	runsBurst = 500 * time.Millisecond
	busyRate  = 100
	// maxRunTime is the most that one run is charged. More is likelier to be a pause.
	maxRunTime = 2 * time.Second
)

// spend notes that a run kept the loop from began until now.
func (k *parked) spend(began, now time.Time) {
	took := min(now.Sub(began), maxRunTime)
	if began = now.Add(-took); k.paidAt.Before(began) {
		k.paidAt = began
	}
	k.paidAt = k.paidAt.Add(time.Duration(float64(took) / runsShare))
}

// swamped reports whether runs must wait.
func (r *Relay) swamped() bool {
	if r.uplink.changes.rate < busyRate {
		r.parked.paidAt = time.Time{}
	}
	return r.parked.paidAt.After(r.host.Now().Add(runsBurst)) || r.store.BusyForRuns()
}

type parkedRun struct {
	from   *peer
	stream *stream
	packed []byte
}

// park reports whether the run must wait, and now does.
func (r *Relay) park(p *peer, writer clock.WriterID, packed []byte) bool {
	s := r.byWriter[writer]
	if s == nil || s.parked == 0 && (r.parked.bytes > r.cfg.RunBytes || !r.swamped()) || r.parked.bytes > 2*r.cfg.RunBytes {
		return false
	}
	s.leave() // what its source sends next would not join on
	s.parked++
	r.parked.runs = append(r.parked.runs, parkedRun{p, s, packed})
	r.parked.bytes += len(packed)
	r.stats.RunsParked++
	return true
}

// unpark applies one run a tick, so that live changes pass in between.
func (r *Relay) unpark() {
	if len(r.parked.runs) == 0 || r.swamped() {
		return
	}
	u := r.parked.runs[0]
	r.parked.runs = slices.Delete(r.parked.runs, 0, 1)
	r.parked.bytes -= len(u.packed)
	u.stream.parked--
	// It came from a neighbour on this node's epoch, and a swap since changes nothing.
	if err := r.receiveRun(u.from, true, u.packed); err != nil {
		r.cfg.Log.Warn("closing a link that sent a bad run", "error", err)
		r.host.Close(u.from.link)
	}
}
