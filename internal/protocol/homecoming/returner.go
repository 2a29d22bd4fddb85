package homecoming

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// stage is how far a returner has got, with one parent.
type stage uint8

const (
	unweighed stage = iota
	weighing
	modest  // its backlog is no reason for a homecoming, but may join one
	offered // it holds back its runs
	done    // until its next return, whatever the parent
)

// returner is this node's own return.
type returner struct {
	stage stage
	// turn counts the fresh starts, so that a job can tell that it is of no use any more.
	turn      int
	offer     bundle.Offer
	offeredAt time.Time
	// hopefulAt is when there was last a living call, or the offers were too few for one.
	hopefulAt time.Time
	handing   *handing
	// These last for the whole return.
	mayHold       time.Duration
	heldSince     time.Time
	offers, calls int
}

// start begins again, for a new parent, given the last call for the old. One bundle is enough for a return: what has been written since goes as a run.
func (r *returner) start(last *progress) {
	r.turn++
	isOwn := func(upto clock.Vector) bool { return maps.Equal(upto, r.handing.upto) }
	if r.handing != nil && last != nil && last.draft != nil && slices.ContainsFunc(last.draft.bundles, isOwn) {
		r.stage = done
	}
	if r.handing = nil; r.stage != done {
		r.stage = unweighed
	}
}

// HoldsBack reports that the node should neither send runs nor take any: the next epoch is expected to bring the same changes.
func (h *Homecoming) HoldsBack() bool {
	return h.returner.stage == weighing || h.returner.stage == offered
}

// Lingers reports that a returner should not swap to the parent yet. There its neighbours would hear of its backlog,
// and be stale for want of it. But if no call comes, the ballot may be short of this node's promise.
func (h *Homecoming) Lingers() bool {
	r, now := &h.returner, h.host.Now()
	if r.stage == unweighed { // the parent's manifest may have come since the last tick
		h.tendReturn(now)
	}
	return !h.facts.OnParent && (r.stage == weighing || r.stage == offered && (h.board.living(now) != nil || now.Sub(r.heldSince) < lingerFor))
}

// Candidate is what the shards of a living homecoming have been joined into, or else zero.
func (h *Homecoming) Candidate() epoch.ID {
	if c := h.board.living(h.host.Now()); c != nil {
		return c.joined
	}
	return epoch.ID{}
}

func (h *Homecoming) tendReturn(now time.Time) {
	r := &h.returner
	switch {
	case !h.cfg.On:
	case r.stage == offered:
		h.tendOffer(now)
	case r.stage == weighing:
	case !h.facts.Away:
		*r = returner{turn: r.turn}
	case r.stage == unweighed && h.facts.Back:
		h.weigh(now)
	case r.stage == modest && h.mayJoin(now):
		h.makeOffer(now)
	}
}

// mayJoin reports that others have offered enough for a homecoming, whose cut is still open.
func (h *Homecoming) mayJoin(now time.Time) bool {
	c := h.board.living(now)
	return h.Due() && (c == nil || c.draft == nil)
}

// isLarge reports whether a homecoming would be due if half of the swarm came back with so many rows.
func (h *Homecoming) isLarge(rows int) bool {
	return rows*max(1, len(h.node.Manifest().Voters)/2) >= h.cfg.LeastRows
}

func (h *Homecoming) weigh(now time.Time) {
	r := &h.returner
	_, shared, changes, known := h.node.Backlog()
	if !known || changes == 0 || !h.isLarge(changes*mostRowsPerChange) && !h.mayJoin(now) {
		return
	}
	r.stage = weighing
	turn := r.turn
	var weighed bundle.Offer
	var err error
	h.host.GoUrgently(func(ctx context.Context) { weighed, err = h.node.Weigh(ctx, shared) }, func() {
		now := h.host.Now()
		switch {
		case r.turn != turn:
		case err != nil:
			h.giveUp("its backlog cannot be read", err)
		default:
			weighed.Rows = max(weighed.Rows, 1)
			weighed.Keys = h.thin(weighed.Keys, max(leastSampleKeys, sampleKeys/max(1, len(h.node.Manifest().Voters))))
			if r.offer, r.stage = weighed, modest; h.isLarge(weighed.Rows) || h.mayJoin(now) {
				h.makeOffer(now)
			}
		}
	})
}

// thin keeps at most n keys, evenly spaced from a random start.
func (h *Homecoming) thin(keys []string, n int) (kept []string) {
	if len(keys) <= n {
		return keys
	}
	start := h.host.Rand().IntN(len(keys))
	for i := range n {
		kept = append(kept, keys[(start+i*len(keys))/n])
	}
	return kept
}

func (h *Homecoming) makeOffer(now time.Time) {
	r := &h.returner
	if r.offers++; r.offers > maxCalls {
		h.fallBack("epochs keep passing it by", nil)
		return
	}
	r.stage, r.offeredAt, r.hopefulAt = offered, now, now
	if r.heldSince.IsZero() {
		r.heldSince = now
	}
	h.post(&offer{h.cfg.Name, r.offer})
	h.cfg.Log.Info("offering this depot's backlog for a homecoming", "epoch", h.facts.Parent, "rows", r.offer.Rows)
}

// tendOffer answers calls, for as long as there is hope.
func (h *Homecoming) tendOffer(now time.Time) {
	r, c := &h.returner, h.board.living(now)
	if last := h.board.latest(); c != nil || !h.Due() || h.facts.Imminent && last != nil && last.draft != nil {
		r.hopefulAt = now
	}
	_, rows := h.board.offers(now)
	r.mayHold = max(r.mayHold, leastHold+2*time.Duration(float64(rows)*runBytesPerRow/h.uplink.BytesPerSec()*float64(time.Second)))
	isNew := c != nil && c.draft == nil && (r.handing == nil || r.handing.call != c.call)
	switch {
	case h.failedLately(now):
		h.fallBack("its leader gave up", nil)
	case now.Sub(r.hopefulAt) > callWithin:
		h.fallBack("nobody leads it", nil)
	case now.Sub(r.heldSince) > r.mayHold, isNew && r.calls == maxCalls:
		h.fallBack("it has taken too long", nil)
	case isNew:
		h.seal(c.call)
	case c == nil && !h.Due() && now.Sub(h.board.offeredAt) > othersWithin && now.Sub(r.offeredAt) > othersWithin:
		h.giveUp("too little has returned", nil)
	default:
		if c != nil && c.draft == nil {
			h.handIn(r.handing, now)
		}
		if now.Sub(r.offeredAt) > offerEvery {
			r.offeredAt = now
			h.post(&offer{h.cfg.Name, r.offer})
		}
	}
}

func (h *Homecoming) fallBack(why string, err error) {
	h.stats.FellBack++
	h.giveUp(why, err)
}

func (h *Homecoming) giveUp(why string, err error) {
	r := &h.returner
	if r.stage == offered {
		h.post(&offer{depot: h.cfg.Name})
	}
	r.stage, r.handing = done, nil
	h.cfg.Log.Info("sending this depot's backlog as runs, without a homecoming", "epoch", h.facts.Parent, "why", why, "error", err)
}
