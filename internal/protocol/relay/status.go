package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	// rolloutGrace is how long all neighbours may be on another epoch before
	// that means more than that the swap reached this node first, or last.
	rolloutGrace = 5 * time.Second
	// maxSteadyLag is the lag that ends being caught up, however small the gap.
	maxSteadyLag = 15 * time.Second
)

// Stats describes the relay. Unsigned fields count from its start; bytes are
// those of frames' bodies.
type Stats struct {
	BytesOut                                uint64
	ControlBytesIn, SpanBytesIn, RunBytesIn uint64
	// SpansIn were applied; WastedSpans were repeats, or came out of turn. Both
	// include runs. RunsIn counts the runs among them.
	SpansIn, WastedSpans, RunsIn, WastedRunBytes uint64
	// RunsParked waited for a job to unpack them, or for room in the store.
	RunsParked uint64
	// Switches went to a better source; Stalls left one that was not delivering.
	Switches, Stalls  uint64
	Scans, RunsPacked uint64

	Neighbours int // on this epoch
	Writers    int
	Fetching   int // fetches that this node has open
	TailBytes  int // spans and runs
}

// Stats returns the present figures.
func (r *Relay) Stats() Stats {
	stats := r.stats
	stats.Writers, stats.TailBytes = len(r.streams), r.tail.spanBytes+r.tail.packed.bytes+r.tail.unpacked.bytes
	for _, p := range r.peers {
		stats.Fetching += p.fetching
		if r.inStep(p) {
			stats.Neighbours++
		}
	}
	return stats
}

// CaughtUp reports whether the node has neighbours on its epoch, and has
// received all that they held when they met. It stays true through ordinary
// traffic, new links and a rollout, and turns false at a large gap.
func (r *Relay) CaughtUp() bool { return r.caughtUp }

// LevelWith reports whether the store shows all that a neighbour held when
// they met on this epoch, and shows by now.
func (r *Relay) LevelWith(link host.Link) bool {
	p := r.peer(link)
	return p != nil && r.inStep(p) && p.clockEpoch == r.epoch.Number && !slices.ContainsFunc(p.theirNames, func(t *tie) bool {
		return min(t.hadFirst, t.lastShown) > t.stream.have-r.withheld(t.stream)
	})
}

// Lag is how long the node has been waiting for the oldest change that it knows
// a neighbour on its epoch to have.
func (r *Relay) Lag() (lag time.Duration) {
	now := r.host.Now()
	for _, s := range r.behind {
		if s.have < s.wanted {
			lag = max(lag, now.Sub(s.wantedAt))
		}
	}
	return lag
}

// Offered reports whether more of a writer's changes are to be had: a neighbour on this
// epoch has them, or they are parked here.
func (r *Relay) Offered(w clock.WriterID) bool {
	s := r.byWriter[w]
	return s != nil && (len(s.parked) > 0 || slices.ContainsFunc(s.ties, r.offers))
}

// Shown is a writer's last change that a neighbour on this epoch is known to show. It goes
// by whole clocks alone, so all that the neighbour held by then is [Relay.Offered] too.
func (r *Relay) Shown(w clock.WriterID) (seq clock.Seq) {
	if s := r.byWriter[w]; s != nil {
		for _, t := range s.ties {
			if r.inStep(t.peer) {
				seq = max(seq, t.lastShown)
			}
		}
	}
	return seq
}

// Acked reports whether some neighbour is known to show the change, and so to have logged it.
func (r *Relay) Acked(dot clock.Dot) bool {
	if r.cut.Covers(dot) && slices.ContainsFunc(r.peers, r.inStep) {
		return true
	}
	s := r.byWriter[dot.Writer]
	return s != nil && slices.ContainsFunc(s.ties, func(t *tie) bool { return t.shown() >= dot.Seq })
}

// Shared reports whether some neighbour is known to hold nearly all that this node does.
func (r *Relay) Shared() bool {
	return slices.ContainsFunc(r.peers, func(p *peer) bool {
		return r.inStep(p) && !slices.ContainsFunc(r.streams, func(s *stream) bool {
			return s.have > max(s.tie(p).has, r.cut[s.writer])+longGap*r.cfg.SmallGap
		})
	})
}

func (r *Relay) updateCaughtUp(now time.Time) {
	if slices.ContainsFunc(r.peers, r.inStep) {
		r.inStepAt = now
	}
	switch {
	case len(r.peers) == 0 || now.Sub(r.inStepAt) > rolloutGrace || r.farBehind(now):
		r.caughtUp = false
	case !r.caughtUp:
		r.caughtUp = r.hasFirstClocks(now)
	}
}

// farBehind does not count a stream that is being followed: a fast writer is
// always many changes ahead, but only for a moment. What is parked may wait far longer.
func (r *Relay) farBehind(now time.Time) bool {
	return slices.ContainsFunc(r.behind, func(s *stream) bool {
		following := s.source != nil && !s.fetching && len(s.parked) == 0
		return s.have < s.wanted && (!following && s.wanted-s.have > r.cfg.SmallGap || now.Sub(s.wantedAt) > maxSteadyLag) && r.trustedAhead(s)
	})
}

// farBeyond reports whether a cut holds much that this node did not.
func (r *Relay) farBeyond(cut clock.Vector) bool {
	for w, seq := range cut {
		have := r.cut[w]
		if s := r.byWriter[w]; s != nil {
			have = s.have
		}
		if w != r.cfg.Self && seq > have+r.cfg.SmallGap {
			return true
		}
	}
	return false
}

// hasFirstClocks reports whether the node holds all that its neighbours did at
// first. It waits for one that has not said, but not for one that is stuck.
func (r *Relay) hasFirstClocks(now time.Time) bool {
	heard := false
	for _, p := range r.peers {
		switch {
		case !r.inStep(p):
		case p.clockEpoch == r.epoch.Number:
			if slices.ContainsFunc(p.theirNames, func(t *tie) bool { return t.hadFirst > t.stream.have }) {
				if r.suspects.Suspected(p.name) {
					continue
				}
				return false
			}
			heard = true
		case now.Sub(p.heardAt) < p.patience():
			return false
		}
	}
	return heard
}

// Alarms names the depots that have lately sent changes which could not be read.
func (r *Relay) Alarms() []string { return r.suspects.Alarms() }

// trustedAhead reports whether a neighbour that is not a suspect has more of the stream.
// What only suspects hold may never come, so it must not keep this node stale.
func (r *Relay) trustedAhead(s *stream) bool {
	return slices.ContainsFunc(s.ties, func(t *tie) bool { return r.offers(t) && !r.suspects.Suspected(t.peer.name) })
}
