package homecoming

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// To read a backlog takes a second or more, and every depot waits for the offers and then for the seals. So a depot weighs its backlog
// while it is still cut off, and offers that weight as soon as it is back. It reads the rows once more while the call is on its way, and seals those.

// scales is what a returner has found by reading its backlog.
type scales struct {
	// ahead is the last weight that was taken while it was cut off, when the backlog had so many changes.
	ahead    bundle.Offer
	changes  int
	lookedAt time.Time
	// runs are its rows, from its return until they are sealed.
	runs []crdt.Span
	// These say that a job is at work on the one or the other. After a failure it weighs no more until it is back.
	weighing, reading, failed bool
}

// isFairFor reports that the weight will do for a backlog of so many changes, which may have grown by some eighths.
func (s *scales) isFairFor(changes, eighths int) bool {
	return s.changes > 0 && 8*max(changes-s.changes, s.changes-changes) <= eighths*s.changes
}

// weighAhead repeats that whenever the backlog has grown by an eighth, so that all the readings cost about nine of the last.
func (h *Homecoming) weighAhead(now time.Time) {
	s := &h.scales
	if s.weighing || s.failed || now.Sub(s.lookedAt) < weighAheadEvery {
		return
	}
	s.lookedAt = now
	b, known := h.node.Backlog()
	if !known || b.Changes == 0 || s.isFairFor(b.Changes, 1) || !h.mayBegin(b.Changes*mostRowsPerChange, b) || h.node.Hubs() < corroboration {
		return
	}
	var weighed bundle.Offer
	var err error
	s.weighing = true
	h.host.Go(func(ctx context.Context) { weighed, _, err = h.node.Weigh(ctx, b.Shared) }, func() {
		if s.weighing, s.failed = false, err != nil; err == nil {
			s.ahead, s.changes = weighed, b.Changes
		}
	})
}

func (h *Homecoming) weigh(now time.Time) {
	r := &h.returner
	b, known := h.node.Backlog()
	if !known || b.Changes == 0 || !h.mayBegin(b.Changes*mostRowsPerChange, b) && !h.mayJoin(now) || h.node.Hubs() < corroboration {
		return
	}
	r.stage, r.offer, r.offeredAt, r.brought = weighing, offer{depot: h.cfg.Name}, now, nil
	var held clock.Vector
	if !h.facts.OnParent || !h.Led() {
		held = h.node.Clock()
	}
	isWeighed := h.scales.isFairFor(b.Changes, 2)
	if h.scales.changes, h.scales.failed = 0, false; isWeighed {
		if h.weighed(h.scales.ahead, b, held); r.stage != holding {
			return
		}
	}
	turn := r.turn
	var weight bundle.Offer
	var runs []crdt.Span
	var err error
	h.scales.reading = true
	h.host.GoUrgently(func(ctx context.Context) { weight, runs, err = h.node.Weigh(ctx, b.Shared) }, func() {
		switch h.scales.reading = false; {
		case r.turn != turn:
			return
		case isWeighed:
		case err != nil:
			h.giveUp("its backlog cannot be read", err)
		default:
			h.weighed(weight, b, held)
		}
		if r.stage == holding {
			h.scales.runs = runs
		}
	})
}

// weighed offers the backlog, if that is worth it. Held is what the node had when it began to weigh.
func (h *Homecoming) weighed(weight bundle.Offer, b Backlog, held clock.Vector) {
	r, now := &h.returner, h.host.Now()
	announced := r.offer.weighing
	weight.Rows = max(weight.Rows, 1)
	r.stage, r.offer = modest, offer{depot: h.cfg.Name, worth: h.worthOf(weight.Rows, b), Offer: weight}
	if h.isLarge(weight.Rows, b) || !h.facts.OnParent {
		r.brought = held
	}
	if h.mayBegin(weight.Rows, b) || h.mayJoin(now) {
		h.makeOffer(now)
	} else if announced {
		h.post(&offer{depot: h.cfg.Name})
	}
}
