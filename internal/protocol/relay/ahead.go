package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// After a swap, trading clocks, asking, scanning and offering would leave the links idle for a scan and two round trips.
// So a node whose fetch is nearly done warns the neighbours that are ahead, and they pack and offer its runs meanwhile.
// It notes those offers, and may carry the runs (carry.go). It applies no change until both ends are on one epoch. See journal 247.

// portion is the writers whose runs a neighbour is asked to pack: those whose ids leave a remainder of number. Its zero value has none.
type portion struct{ number, of uint64 }

// approach is a link's part in that. It is cleared when either end changes epoch.
type approach struct {
	// At the node that is behind.
	asked       portion
	owesWarning bool
	// At the one that is ahead.
	isNear bool
}

// ExpectSwap says how long the node should take to reach an epoch. Its cut may be nil, if that is not known.
func (r *Relay) ExpectSwap(to epoch.ID, cut clock.Vector, within, roundTrip time.Duration) {
	lead := warnAhead
	if r.InStorm() {
		lead = warnAheadInStorm
	}
	if within > lead+warnTrips*roundTrip && to != r.in.cargo.to {
		return
	}
	if cut != nil && to.Number > r.epoch.Number {
		r.in.expectCargo(to, cut)
	}
	var ahead []*peer
	for _, p := range r.peers {
		if p.epoch == to && to.Number > r.epoch.Number && !p.metApartAt.IsZero() {
			ahead = append(ahead, p)
		}
	}
	for i, p := range ahead {
		if p.asked.of == 0 {
			p.asked, p.owesWarning = portion{uint64(i), uint64(len(ahead))}, true
		}
	}
}

// mayOffer reports whether a neighbour may be told of runs.
func (c *shared) mayOffer(p *peer) bool { return c.inStep(p) || p.isNear }

// packAhead heeds a warning. In a storm each node keeps to its own run, and those that [server.withShare] adds.
func (o *server) packAhead(p *peer, asked portion) {
	if p.epoch.Number >= o.epoch.Number {
		return
	}
	p.isNear = true
	for _, u := range o.runs.all {
		u.offer(p)
	}
	inStorm := o.InStorm()
	for _, w := range o.writers {
		if inStorm && w.id == o.cfg.Self || !inStorm && uint64(w.id)%asked.of == asked.number {
			o.packUnasked(w.on(p))
		}
	}
}

// packUnasked begins the run that a neighbour would need, if it is only as far as it is known to be.
func (o *server) packUnasked(s *subscription) {
	w, at := s.writer, o.position(s)
	_, inTail := w.spanAfter(at)
	isHeld := slices.ContainsFunc(w.runs, func(u *run) bool { return u.state == held && u.suits(at) })
	if s.state == unsubscribed && at < w.have && !isHeld && (!inTail || o.isLongGap(w, at)) {
		s.cursor = at
		o.supplyRun(s)
	}
}

// arrive takes up the offers that were made before the swap, and begins the run of this node's own backlog.
func (r *Relay) arrive() {
	isHandedIn := r.cfg.HasHandedIn != nil && r.cfg.HasHandedIn()
	r.in.unload()
	for _, p := range r.peers {
		was, offers := p.approach, p.offers
		p.approach, p.offers = approach{}, nil
		for _, name := range offers {
			r.in.takeOffer(p, name)
		}
		if own := r.byWriter[r.cfg.Self]; own != nil && r.inStep(p) && was.asked.of > 0 && !isHandedIn {
			r.out.packUnasked(own.on(p))
		}
	}
}
