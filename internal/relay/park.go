package relay

import (
	"slices"

	"tideline/internal/clock"
)

// A backlog can come faster than a slow node can write it out. Refusing it would
// waste the uplinks that brought it, and taking it would leave the store no room
// for live changes. So while the store is crowded the node asks for no more runs,
// and those already on their way wait here, packed.
type parked struct {
	runs  []parkedRun // oldest first
	bytes int
}

type parkedRun struct {
	from   *peer
	stream *stream
	packed []byte
}

// park reports whether the run must wait, and now does.
func (r *Relay) park(p *peer, writer clock.WriterID, packed []byte) bool {
	s := r.byWriter[writer]
	if s == nil || s.parked == 0 && (r.parked.bytes > r.cfg.RunBytes || !r.store.Crowded()) || r.parked.bytes > 2*r.cfg.RunBytes {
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
	if len(r.parked.runs) == 0 || r.store.Crowded() {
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
