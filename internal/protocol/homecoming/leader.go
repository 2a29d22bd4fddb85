package homecoming

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// leader is the part of a node that owns a ballot. Package compact drives it.
type leader struct {
	gathering *gathering
	join      *joining
	pulsedAt  time.Time
	// These are for plain.go.
	sharedOut paxos.ValueID
	countedAt time.Time
}

// gathering is one ballot's wait for offers, and then for bundles.
type gathering struct {
	ballot paxos.Ballot
	began  time.Time
	// askedAt is when the ballot last wanted a cut. It stops when another outbids it.
	askedAt time.Time

	call   *call // nil until the offers have settled
	spares []direct.Depot

	calledAt time.Time
	// in counts the bundles and the vouchers. The first took firstTook, and the last came at lastInAt.
	in        int
	firstTook time.Duration
	lastInAt  time.Time
	// The cut has these, which their own depots and others have sealed.
	bundles, proxied []bundle.ID
}

// Due reports that enough has been offered for a homecoming.
func (h *Homecoming) Due() bool {
	now := h.host.Now()
	return h.Expected() && !h.failedLately(now) && h.board.offers(now).worth >= enough
}

// Led reports that a call is alive.
func (h *Homecoming) Led() bool { return h.board.living(h.host.Now()) != nil }

// WantsBallot reports that a homecoming is due and has no leader, and that this node could be it.
func (h *Homecoming) WantsBallot() bool {
	return h.facts.OnParent && !h.Led() && h.Due() && len(h.node.Folders()) >= corroboration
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
	if !h.cutWillDo(g) {
		h.fail(g.call, errors.New("its cut might lack what the swarm has shared"))
	} else if cut = h.chooseCut(g); cut == nil {
		h.fail(g.call, errors.New("no bundle was handed in"))
	}
	return cut, true
}

// awaitsOffers holds the ballot back while returners are still arriving. An epoch without them would only be one more to fetch.
func (h *Homecoming) awaitsOffers(waited time.Duration, now time.Time) bool {
	if h.Due() {
		// Latecomers can still join. But a leader that stayed, and lags for a moment, would make a general call.
		return !h.facts.Current && !h.facts.Away && waited < othersWithin
	}
	arriving := now.Sub(h.board.offeredAt) < offersSettle || h.board.offers(now).weighing > 0
	return arriving && waited < offersWithin || !h.cfg.Off && h.facts.Storm && waited < firstOfferWithin && h.isLarge(math.MaxInt32, Backlog{Parent: h.node.Manifest()})
}

func (h *Homecoming) call(g *gathering, now time.Time) bool {
	offers := h.board.offers(now)
	able, general := h.candidates(offers)
	if len(able) < corroboration {
		return false
	}
	c := &call{id: h.nextCallID(), general: general}
	if !general {
		c.tail = h.node.Clock().Beyond(h.node.Manifest().Cut)
	}
	g.call, g.calledAt, g.in, g.spares = c, now, 0, h.staff(c, offers, able)
	h.post(c)
	h.pulse(c, now)
	h.stats.Calls++
	h.cfg.Log.Info("calling a homecoming", "epoch", h.facts.Parent, "offers", len(offers.standing), "rows", offers.rows,
		"shards", c.shards.Count(), "workers", len(c.folders), "general", general)
	return true
}

func (h *Homecoming) nextCallID() callID {
	id := callID{1, h.self()}
	if last := h.board.highest; last != nil {
		id.attempt += last.id.attempt
	}
	return id
}

// Drafted has the folders start on the value that was made of [Homecoming.Gather]'s cut.
func (h *Homecoming) Drafted(value paxos.ValueID, plan epoch.Plan) {
	g := h.leader.gathering
	h.leader.gathering = nil
	h.post(&draft{g.call.id, value, slices.Concat(g.bundles, g.proxied)})
	h.spread(h.host.Now())
	h.cfg.Log.Info("drafted a homecoming", "epoch", h.facts.Parent, "bundles", len(g.bundles), "by_proxy", len(g.proxied), "took", h.since(g.calledAt))
	h.startJoin(g, value, plan)
}

// Joined returns the manifest that this node has made of a value's shards, and whether it is still at work on making or confirming that.
func (h *Homecoming) Joined(value paxos.ValueID) (id epoch.ID, working bool) {
	if j := h.leader.join; j != nil && j.value == value {
		return j.id, !j.isConfirmed()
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
	case !h.isInShards(j.value):
		h.leader.join = nil
	case !j.isConfirmed() && (now.Sub(j.began) > longestCall || now.Sub(j.headwayAt) > leastHold+2*h.asRuns(j.rows)):
		h.fail(j.call, errors.New("the folds took too long"))
	case j.manifest == nil && !j.call.plain && h.board.offers(now).rows == 0:
		h.fail(j.call, errors.New("the returning depots have stopped waiting"))
	case !j.isConfirmed():
		if h.tendJoin(j, now); h.leader.join == j {
			leads = j.call
		}
	case h.facts.Advancing:
		leads = j.call
	}
	if leads != nil && now.Sub(h.leader.pulsedAt) >= pulseEvery {
		h.pulse(leads, now)
	}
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
	h.leader = leader{sharedOut: h.leader.sharedOut}
	if h.post(&pulse{call: c.id, failed: true}); c.plain {
		h.cfg.Log.Info("the fold cannot be shared out; the whole folds go on", "epoch", h.facts.Parent, "error", why)
		return
	}
	h.cfg.Log.Warn("giving up a homecoming; the returning depots will send runs", "epoch", h.facts.Parent, "error", why)
}
