package homecoming

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// An epoch moves the time on, and makes verdicts final. If its cut lacked what the swarm had shared, a hold that had been
// renewed would expire, and an earlier claim would lose. So the cut must be as good as the clock of a node that is current.
//
//   - Usually the leader is current, and the cut is its clock with the bundles added.
//   - Otherwise, as when an even split heals, its call is *general*. Every depot hands in a bundle, and the cut is those alone, so that any
//     node on the parent can fold it. A majority of the voters must *vouch* that the bundles have all that they held when they heard the call.
//
// Depots that were cut off together hold one another's changes, and have built on them. In either case, if one of
// them is gone or late, another hands its changes in as its *proxy*.

// handIns returns what has been said of the bundles for a call.
func (b *board) handIns(id callID) (all []*notice) {
	for _, s := range b.order {
		if s.kind == kindHanded && b.notices[s].handed().call == id {
			all = append(all, b.notices[s])
		}
	}
	return all
}

func (n *notice) handed() *handed { return n.content.(*handed) }

// quietFor is how long no depot has got further with a call that was heard at some time.
func (b *board) quietFor(id callID, since, now time.Time) time.Duration {
	quiet := now.Sub(since)
	for _, n := range b.handIns(id) {
		quiet = min(quiet, now.Sub(n.heardAt))
	}
	return quiet
}

// proxyIsAtWork reports that one has lately said so.
func (b *board) proxyIsAtWork(id callID, now time.Time) bool {
	return slices.ContainsFunc(b.handIns(id), func(n *notice) bool { return n.handed().proxying && now.Sub(n.heardAt) < 2*headwayEvery })
}

// awaitsBundles reports whether a later cut would be worth the wait.
func (h *Homecoming) awaitsBundles(g *gathering, now time.Time) bool {
	in, missingRows, patience := 0, 0, max(g.firstTook, stragglersWithin)
	for _, n := range h.board.handIns(g.call.id) {
		in += min(len(n.handed().own.Upto), 1) + len(n.handed().proxied) + min(len(n.handed().voucher), 1)
		if g.call.general && n.handed().voucher == "" {
			missingRows++
		}
	}
	offers := h.board.offers(now).standing
	for _, n := range offers {
		if said := h.board.handedBy(n.author, g.call.id); said.voucher == "" {
			if missingRows += n.offer().Rows; len(said.own.Upto) > 0 && !g.call.general { // it awaits a proxy
				patience = max(patience, bundlesWithin)
			}
		}
	}
	if in == 0 || in > g.in {
		if g.lastInAt = now; g.in == 0 {
			g.firstTook = now.Sub(g.calledAt)
		}
	}
	g.in = in
	sinceOffer := now.Sub(h.board.offeredAt)
	switch {
	case len(offers) == 0 || now.Sub(g.began) > longestCall/2 || min(h.board.quietFor(g.call.id, g.calledAt, now), sinceOffer) > bundlesWithin:
		return false
	case in == 0 || !h.cutWillDo(g):
		return true
	case missingRows == 0:
		return sinceOffer < offersSettle
	}
	// The next is waited for about as long as it would cost to do without them all.
	return min(now.Sub(g.lastInAt), sinceOffer) < patience+2*h.asRuns(missingRows)
}

// asRuns is how long so many rows would take to spread without a homecoming.
func (h *Homecoming) asRuns(rows int) time.Duration {
	return time.Duration(float64(rows) * runBytesPerRow / h.uplink.BytesPerSec() * float64(time.Second))
}

func (h *Homecoming) cutWillDo(g *gathering) bool {
	if !g.call.general {
		return h.facts.Current
	}
	voters, vouched, own := h.node.Manifest().Voters, map[string]bool{}, false
	for _, n := range h.board.handIns(g.call.id) {
		if name := n.handed().voucher; name != "" {
			if own = own || n.author == h.author; epoch.Seat(voters, name) >= 0 {
				vouched[name] = true
			}
		}
	}
	return own && 2*len(vouched) > len(voters)
}

// chooseCut returns nil if no bundle can be used. A bundled writer's changes come from its slices alone, so the cut must end where they do.
// That may be short of this node's clock for a writer that is still at work. But it sealed them after the ballot's time was read.
func (h *Homecoming) chooseCut(g *gathering) clock.Vector {
	parent, cut, bundled := h.node.Manifest().Cut, h.node.Clock(), clock.Vector{}
	if g.call.general {
		cut = parent.Clone()
	}
	all := h.board.handIns(g.call.id)
	for _, n := range all {
		for _, id := range n.handed().bundles() {
			for w, seq := range id.Upto {
				if seq > parent[w] && (seq > cut[w] || w == n.handed().writer) {
					bundled.Raise(clock.Dot{Writer: w, Seq: seq})
				}
			}
		}
	}
	if len(bundled) == 0 {
		return nil
	}
	maps.Copy(cut, bundled)
	// Of two bundles that end at the same changes, the folders need only one.
	isNeedless := func(id bundle.ID) bool {
		before := len(bundled)
		for w, seq := range id.Upto {
			if bundled[w] == seq {
				delete(bundled, w)
			}
		}
		return len(bundled) == before
	}
	g.bundles, g.proxied = nil, nil
	for _, n := range slices.Backward(all) { // a depot's later start has all that an earlier one did
		g.bundles, g.proxied = append(g.bundles, n.handed().own), append(g.proxied, n.handed().proxied...)
	}
	g.bundles = slices.DeleteFunc(g.bundles, isNeedless)
	g.proxied = slices.DeleteFunc(g.proxied, isNeedless)
	return cut
}
