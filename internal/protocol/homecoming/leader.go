package homecoming

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// leader is the part of a node that owns a ballot. Package compact drives it.
type leader struct {
	gathering *gathering
	join      *joining
	pulsedAt  time.Time
}

// gathering is one ballot's wait for offers, and then for bundles.
type gathering struct {
	ballot paxos.Ballot
	began  time.Time
	// askedAt is when the ballot last wanted a cut. It stops when another outbids it.
	askedAt time.Time

	call   *call // nil until the offers have settled
	spares []direct.Depot

	// halfAt is when no more than half of the offers had been handed in.
	calledAt, halfAt time.Time
	bundles          []clock.Vector
}

// Due reports that enough has been offered for a homecoming.
func (h *Homecoming) Due() bool {
	now := h.host.Now()
	if !h.Expected() || h.failedLately(now) {
		return false
	}
	_, rows := h.board.offers(now)
	return rows >= h.cfg.LeastRows
}

// WantsBallot reports that a homecoming is due and has no leader, and that this node could be it.
func (h *Homecoming) WantsBallot() bool {
	now := h.host.Now()
	if !h.facts.OnParent || h.board.living(now) != nil || !h.Due() {
		return false
	}
	offers, _ := h.board.offers(now)
	return h.mayLead(offers) && len(h.node.Folders()) >= corroboration
}

// failedLately covers the time that the returners take to withdraw their offers.
func (h *Homecoming) failedLately(now time.Time) bool {
	last := h.board.latest()
	return last != nil && last.failed && now.Sub(last.aliveAt) < offerLife
}

// Gather is called at every tick by the owner of a ballot that is free to choose its cut, until it is ready.
// The cut is then nil, unless there is a homecoming. If there is, [Homecoming.Drafted] must follow at once.
func (h *Homecoming) Gather(ballot paxos.Ballot) (cut clock.Vector, ready bool) {
	now, g := h.host.Now(), h.leader.gathering
	if g == nil || g.ballot != ballot {
		g = &gathering{ballot: ballot, began: now}
		h.leader = leader{gathering: g}
	}
	g.askedAt = now
	if g.call == nil {
		if h.awaitsOffers(now.Sub(g.began), now) {
			return nil, false
		}
		if !h.Due() || !h.call(g, now) {
			return nil, true
		}
	}
	if h.board.highest != g.call { // one that this node had not heard of, by a ballot that it has outbid
		g.call = nil
		return nil, now.Sub(g.began) > callWithin
	}
	if h.awaitsBundles(g, now) {
		return nil, false
	}
	if cut = h.chooseCut(g, now); cut == nil {
		h.fail(g.call, errors.New("too few bundles were handed in"))
	}
	return cut, true
}

// awaitsOffers holds the ballot back while returners are still arriving. An epoch without them would only be one more to fetch.
func (h *Homecoming) awaitsOffers(waited time.Duration, now time.Time) bool {
	if h.Due() {
		return false // latecomers can still join
	}
	arriving := now.Sub(h.board.offeredAt) < offersSettle
	return arriving && waited < offersWithin || h.cfg.On && h.facts.Storm && waited < firstOfferWithin
}

func (h *Homecoming) call(g *gathering, now time.Time) bool {
	offers, rows := h.board.offers(now)
	able := h.candidates(offers)
	if len(able) < corroboration || !h.mayLead(offers) {
		return false
	}
	c := &call{id: callID{1, h.self()}, shards: h.divide(offers, rows, len(able))}
	if last := h.board.highest; last != nil {
		c.id.attempt += last.id.attempt
	}
	named := min(len(able), c.shards.Count()*foldersPerShard)
	c.folders = able[:named]
	g.call, g.calledAt, g.halfAt, g.spares = c, now, now, append(able[named:len(able):len(able)], c.folders...)
	h.post(c)
	h.pulse(c, now)
	h.stats.Calls++
	h.cfg.Log.Info("calling a homecoming", "epoch", h.facts.Parent, "offers", len(offers), "rows", rows, "shards", c.shards.Count(), "folders", named)
	return true
}

func (h *Homecoming) awaitsBundles(g *gathering, now time.Time) bool {
	offers, _ := h.board.offers(now)
	in, quiet := 0, min(now.Sub(g.calledAt), now.Sub(h.board.offeredAt))
	for _, n := range offers {
		if h.board.handedBy(n.author, g.call.id) != nil {
			in++
		}
		if headway := h.board.notices[slot{kindHanded, n.author}]; headway != nil {
			quiet = min(quiet, now.Sub(headway.heardAt))
		}
	}
	if 2*in <= len(offers) {
		g.halfAt = now
	}
	if in == len(offers) {
		return now.Sub(h.board.offeredAt) < offersSettle
	}
	return quiet < bundlesWithin && now.Sub(g.halfAt) < max(g.halfAt.Sub(g.calledAt), stragglersWithin) && now.Sub(g.began) < longestCall/2
}

// mayLead reports whether a cut of this node's, with some returners' bundles, would have all that the depots in touch have shared.
// One that did not would still move the time on, and make verdicts final: a hold that had been renewed would expire, and an earlier claim would lose.
// A returner lacks what was written while it was away. So it leads only if everybody else is one too, as when an even split heals.
func (h *Homecoming) mayLead(bundled []*notice) bool {
	if h.facts.Stayed {
		return true
	}
	covered := map[string]bool{}
	for _, n := range bundled {
		covered[n.offer().depot] = true
	}
	return 2*len(covered) > len(h.node.Manifest().Voters) && !slices.ContainsFunc(h.node.InTouch(), func(name string) bool { return !covered[name] })
}

// chooseCut returns nil if too few bundles can be used. A bundled writer's changes come from its slices alone, so the
// cut must end where they do. They were sealed after the ballot's time was read, so that leaves out nothing from before it.
func (h *Homecoming) chooseCut(g *gathering, now time.Time) clock.Vector {
	parent, cut, bundled := h.node.Manifest().Cut, h.node.Clock(), clock.Vector{}
	offers, _ := h.board.offers(now)
	var used []*notice
	g.bundles = nil
	for _, n := range offers {
		in := h.board.handedBy(n.author, g.call.id)
		if in == nil || h.facts.Stayed && cut.Includes(in.upto) {
			continue
		}
		fits := true
		for w, seq := range in.upto {
			fits = fits && seq >= parent[w] && bundled[w] == 0
		}
		if fits {
			maps.Copy(bundled, in.upto)
			g.bundles, used = append(g.bundles, in.upto), append(used, n)
		}
	}
	if len(used) == 0 || !h.mayLead(used) {
		return nil
	}
	maps.Copy(cut, bundled)
	return cut
}

// Drafted has the folders start on the value that was made of [Homecoming.Gather]'s cut.
func (h *Homecoming) Drafted(value paxos.ValueID, plan epoch.Plan) {
	g := h.leader.gathering
	h.leader.gathering = nil
	h.post(&draft{g.call.id, value, g.bundles})
	h.spread(h.host.Now())
	h.cfg.Log.Info("drafted a homecoming", "epoch", h.facts.Parent, "bundles", len(g.bundles))
	h.startJoin(g, value, plan)
}

// Joined returns the manifest that this node has made of a value's shards, or else whether it is still at work on that.
func (h *Homecoming) Joined(value paxos.ValueID) (id epoch.ID, working bool) {
	if j := h.leader.join; j != nil && j.value == value {
		return j.id, j.manifest == nil
	}
	return epoch.ID{}, false
}

// ManifestOf returns the manifest of a candidate that this node has joined, which at first no other has. Otherwise it returns nil.
func (h *Homecoming) ManifestOf(id epoch.ID) *snapshot.Manifest {
	if j := h.leader.join; j != nil && j.id == id {
		return j.manifest
	}
	return nil
}

func (h *Homecoming) tendLead(now time.Time) {
	var leads *call
	switch g, j := h.leader.gathering, h.leader.join; {
	case g != nil && now.Sub(g.askedAt) < pulseEvery:
		leads = g.call
	case j == nil:
	case !h.Shares(j.value):
		h.leader.join = nil
	case j.manifest == nil && now.Sub(j.began) > longestCall:
		h.fail(j.call, errors.New("the folds took too long"))
	case j.manifest == nil && !h.anyOffers(now):
		h.fail(j.call, errors.New("the returning depots have stopped waiting"))
	case j.manifest == nil:
		if h.tendJoin(j, now); h.leader.join == j {
			leads = j.call
		}
	case h.facts.Imminent:
		leads = j.call
	}
	if leads != nil && now.Sub(h.leader.pulsedAt) >= pulseEvery {
		h.pulse(leads, now)
	}
}

func (h *Homecoming) anyOffers(now time.Time) bool {
	_, rows := h.board.offers(now)
	return rows > 0
}

func (h *Homecoming) pulse(c *call, now time.Time) {
	h.leader.pulsedAt = now
	p := &pulse{call: c.id}
	if j := h.leader.join; j != nil {
		p.joined = j.id
	}
	h.post(p)
}

func (h *Homecoming) fail(c *call, why error) {
	h.leader = leader{}
	h.post(&pulse{call: c.id, failed: true})
	h.cfg.Log.Warn("giving up a homecoming; the returning depots will send runs", "epoch", h.facts.Parent, "error", why)
}
