package homecoming

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// stage is how far a returner has got, with one parent.
type stage uint8

const (
	unweighed stage = iota
	weighing
	modest  // its backlog is no reason for a homecoming, but may join one
	holding // it has offered, and holds back its runs
	done    // until its next return, whatever the parent
)

// returner is this node's own return.
type returner struct {
	stage stage
	// turn counts the fresh starts, so that a job can tell that it is of no use any more.
	turn  int
	offer offer
	// brought is all that it held when it weighed that. It is nil if some of that may have been written by those who stayed, since the call.
	brought clock.Vector
	// offeredAt is when it last posted that, or else when it began to weigh.
	offeredAt time.Time
	// hopefulAt is when there was last a living call, or the offers were too few for one.
	hopefulAt time.Time
	// These last for the whole return.
	mayHold         time.Duration
	heldSince       time.Time
	offers, bundles int
	// straggles says that it has missed a homecoming, with too few others for a second.
	straggles bool
	// longAway tells an outage from a lapse under load.
	longAway bool
}

// restart begins the return again, as the parent changes. One bundle is enough: what has been written since goes as a run.
func (h *Homecoming) restart(successor epoch.ID) {
	r, last := &h.returner, h.board.latest()
	r.turn++
	if last != nil && last.draft != nil && last.joined == successor {
		missed := 0
		for _, n := range h.board.offers(h.host.Now()).standing {
			if !h.board.isDrafted(n.author, last) {
				missed += n.offer().worth
			}
		}
		if r.straggles = r.stage == holding && missed < enough; h.board.isDrafted(h.author, last) {
			r.stage = done
		}
	}
	if r.stage != done {
		r.stage = unweighed
	}
}

// Called reports that a homecoming is under way.
func (h *Homecoming) Called() bool { return h.board.living(h.host.Now()) != nil }

// Offering reports that the node weighs its backlog, or has offered it and expects the next epoch to take it.
func (h *Homecoming) Offering() bool {
	return h.returner.stage == weighing || h.returner.stage == holding
}

// BacklogTakes is how long the node's backlog would need of its uplink as runs, or zero if it has not been weighed.
func (h *Homecoming) BacklogTakes() time.Duration { return h.asRuns(h.returner.offer.Rows) }

// Lingers reports that a returner should not swap to the parent yet. There its neighbours would hear of its backlog,
// and be stale for want of it. But if no call comes, the ballot may be short of this node's promise.
func (h *Homecoming) Lingers() bool {
	r, now := &h.returner, h.host.Now()
	if r.stage == unweighed { // the parent's manifest may have come since the last tick
		h.tendReturn(now)
	}
	return !h.facts.OnParent && (r.stage == weighing || r.stage == holding && (h.board.living(now) != nil || now.Sub(r.heldSince) < lingerFor))
}

// Candidate is what the shards of a living homecoming have been joined into, or else zero.
func (h *Homecoming) Candidate() epoch.ID { return h.board.living(h.host.Now()).candidate() }

// VoteStalled reports that there is such a candidate, and that its leader has missed a pulse. It stops those when no voter is getting any nearer to accepting.
func (h *Homecoming) VoteStalled() bool {
	c := h.board.living(h.host.Now())
	return c != nil && c.joined != epoch.ID{} && h.since(c.aliveAt) > 2*pulseEvery
}

func (h *Homecoming) tendReturn(now time.Time) {
	r := &h.returner
	longAway := now.Sub(h.inMajorityAt) > leastOutage
	if h.facts.InMajority {
		if h.inMajorityAt = now; longAway && r.stage != weighing && r.stage != holding { // this return is a new one, whatever became of the last
			*r = returner{turn: r.turn}
		}
	}
	if r.longAway = r.longAway || longAway; r.stage != holding {
		h.scales.runs = nil
	}
	switch {
	case h.cfg.Off:
	case r.stage == holding:
		h.tendOffer(now)
	case r.stage == weighing:
		if !r.offer.weighing && now.Sub(r.offeredAt) > slowWeighing && h.board.offers(now).weighing < leastReturners && !h.Due() {
			r.offer.weighing = true
			h.post(new(r.offer))
		}
	case !h.facts.Away:
		*r, h.scales.changes = returner{turn: r.turn}, 0
	case r.stage == unweighed && !h.facts.Back:
		h.weighAhead(now)
	case r.stage == unweighed && len(h.neighbours) > 0:
		h.weigh(now)
	case r.stage == modest && h.mayJoin(now):
		h.makeOffer(now)
	}
}

// mayBegin reports whether a depot with so many rows should offer them before it knows that a homecoming is due.
func (h *Homecoming) mayBegin(rows int, b Backlog) bool {
	return !h.returner.straggles && (h.returner.longAway || h.cfg.LeastRows > 0) && h.isLarge(rows, b)
}

// mayJoin reports that others have offered enough for a homecoming, whose cut is still open.
func (h *Homecoming) mayJoin(now time.Time) bool {
	c := h.board.living(now)
	return h.Due() && (c == nil || c.draft == nil)
}

func (h *Homecoming) makeOffer(now time.Time) {
	r := &h.returner
	if r.offers++; r.offers > maxCalls {
		h.fallBack("epochs keep passing it by", nil)
		return
	}
	h.cfg.Log.Info("offering this depot's backlog for a homecoming", "epoch", h.facts.Parent, "rows", r.offer.Rows, "took", h.since(r.offeredAt))
	r.stage, r.offeredAt, r.hopefulAt = holding, now, now
	if r.heldSince.IsZero() {
		r.heldSince = now
	}
	if h.board.offers(now).keys >= sampleKeys {
		r.offer.Keys = nil
	}
	h.post(new(r.offer))
}

// tendOffer keeps the offer up, for as long as there is hope.
func (h *Homecoming) tendOffer(now time.Time) {
	r, c, last := &h.returner, h.board.living(now), h.board.latest()
	if c != nil || !h.Due() || h.facts.Imminent || h.aloneAt.Equal(now) || h.board.isDelayed(now) {
		r.hopefulAt = now
	}
	r.mayHold = max(r.mayHold, leastHold+2*h.asRuns(h.board.offers(now).rows))
	limit, named := r.mayHold, last != nil && last.joined != epoch.ID{}
	isNew := c != nil && c.draft == nil && (h.handing == nil || h.handing.call != c.call)
	if c != nil && !isNew || named && h.facts.Advancing { // runs could only slow it, and its leader gives up if it stands still
		limit += longestCall
	}
	switch {
	case h.failedLately(now):
		h.fallBack("its leader gave up", nil)
	case now.Sub(r.hopefulAt) > callWithin:
		h.fallBack("nobody leads it", nil)
	case now.Sub(r.heldSince) > limit, isNew && r.bundles >= maxCalls:
		h.fallBack("it has taken too long", nil)
	case c == nil && !(named && h.facts.Imminent) && h.tooFew(now):
		h.giveUp("too little has returned", nil)
	case now.Sub(r.offeredAt) > offerEvery && !(named && h.board.isDrafted(h.author, c)):
		r.offeredAt = now
		h.post(new(r.offer))
	}
}

// tooFew reports that the offers are not enough, and that no more are to be expected.
func (h *Homecoming) tooFew(now time.Time) bool {
	within := othersWithin
	if h.board.offers(now).weighing > 0 {
		within = offersWithin
	}
	return !h.Due() && now.Sub(h.board.offeredAt) > within && now.Sub(h.returner.offeredAt) > within && now.Sub(h.aloneAt) > othersWithin
}

func (h *Homecoming) fallBack(why string, err error) {
	h.stats.FellBack++
	h.giveUp(why, err)
}

func (h *Homecoming) giveUp(why string, err error) {
	r := &h.returner
	if r.stage == holding || r.offer.weighing {
		h.post(&offer{depot: h.cfg.Name})
	}
	r.stage = done
	h.cfg.Log.Info("sending this depot's backlog as runs, without a homecoming", "epoch", h.facts.Parent, "why", why, "error", err)
}
