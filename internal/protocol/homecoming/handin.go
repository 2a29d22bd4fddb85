package homecoming

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// handing is a depot's answer to one call.
type handing struct {
	call *call
	// said is what the leader was last told, at toldAt.
	said     handed
	toldAt   time.Time
	shipment *shipment // nil unless a bundle is on its way
	vouching *vouching // nil once it has vouched, or cannot
	lookedAt time.Time
	// bypassed is the last notice that it has given to folders.
	bypassed *notice
}

// shipment is one bundle, on its way to the folders.
type shipment struct {
	proxy    bool
	shards   int
	began    time.Time
	halfTook time.Duration // to deliver; zero until then
	id       bundle.ID     // zero until it is sealed
	parcels  []*parcel     // that have yet to be delivered
	headway  bool          // since the leader was last told
}

// parcel is one shard's slice. It goes to only one folder, since a returner's uplink is the narrowest place on its way.
type parcel struct {
	shard   int
	slice   string
	folders []direct.Depot // the first is the one to try
	triedAt time.Time      // when that became so
	// sending counts the folders that have yet to answer. The last was sent it at sentAt.
	sending         int
	sentAt, retryAt time.Time
}

func (p *parcel) tryNext(now time.Time) {
	p.folders, p.triedAt = append(p.folders[1:], p.folders[0]), now
}

// tendHandIn answers the living call, if it is for this depot and its cut is still open.
func (h *Homecoming) tendHandIn(now time.Time) {
	c, in := h.board.living(now), h.handing
	if c != nil && c.draft == nil && in != nil && in.call == c.call && c.isEarly() && h.aloneAt.Equal(now) {
		h.bypassNeighbours(in)
	}
	switch {
	case c == nil || c.draft != nil:
	case in == nil || in.call != c.call:
		if (c.general || h.returner.stage == holding) && !h.scales.reading {
			h.answerCall(c.call, now)
		}
	case in.shipment != nil:
		h.ship(in, now)
	case in.vouching != nil && now.Sub(in.lookedAt) >= retryAfter:
		if in.lookedAt = now; !h.vouch(in, now) {
			h.actAsProxy(in, now)
		}
	}
}

func (h *Homecoming) answerCall(c *call, now time.Time) {
	b, known := h.node.Backlog()
	if !known {
		return // until a later tick. It may be taking back its spent claims
	}
	in := &handing{call: c, said: handed{call: c.id, writer: b.Writer, seen: h.node.Seen()}, toldAt: now}
	if h.handing = in; b.Whole || !c.general {
		in.vouching = h.newVouching(c, b, now)
	}
	if h.returner.stage != holding { // the leader has no offer to go by
		h.tell(in, now)
	}
	if len(b.Cut) > 0 {
		h.seal(in, b.Cut, false)
	}
}

func (h *Homecoming) tell(in *handing, now time.Time) {
	in.toldAt = now
	h.post(new(in.said))
}

// bypassNeighbours tells the leader by way of some folders. A depot behind NAT may lose all its hubs at once, and the cut would not wait for it to find others.
func (h *Homecoming) bypassNeighbours(in *handing) {
	if n := h.board.notices[slot{kindHanded, h.author}]; n != in.bypassed {
		in.bypassed = n
		for _, d := range in.call.inTurn(0, 0) {
			h.ask(d, h.postRequest(n), func(string, error) {})
		}
	}
}

func (h *Homecoming) seal(in *handing, after []clock.Dot, proxy bool) {
	c, s := in.call, &shipment{proxy: proxy, shards: in.call.shards.Count(), began: h.host.Now()}
	in.shipment = s
	// Each returner has an order of its own, so that every folder is kept busy. They take turns at a shard's folders, so that each has as much to pass on.
	order := h.host.Rand().Perm(c.shards.Count())
	turn := slices.IndexFunc(slices.SortedFunc(slices.Values(h.board.offers(s.began).standing), byAuthor), func(n *notice) bool { return n.author >= h.self() })
	for _, shard := range order {
		p := &parcel{shard: shard, triedAt: s.began, folders: c.inTurn(shard, shard+turn+1)}
		h.Links.Dial(p.folders[0])
		s.parcels = append(s.parcels, p)
	}
	var sealed bundle.Bundle
	read := h.scales.runs
	h.scales.runs = nil
	var err error
	h.host.GoUrgently(func(ctx context.Context) { sealed, err = h.node.Seal(ctx, after, c.shards, read...) }, func() {
		switch {
		case h.handing != in:
		case err != nil:
			if in.shipment, in.vouching = nil, nil; !proxy && h.returner.stage == holding {
				h.fallBack("its backlog cannot be sealed", err)
			}
		default:
			bytes := 0
			for i, shard := range order {
				s.parcels[i].slice, bytes = sealed.Slices[shard], bytes+len(sealed.Slices[shard])
			}
			if s.id, s.headway = sealed.ID, true; !proxy {
				h.startCollecting(c, sealed.Releases)
			}
			h.cfg.Log.Info("sealed a bundle", "epoch", h.facts.Parent, "rows", sealed.Rows, "bytes", bytes, "took", h.since(s.began))
		}
	})
}

// ship sends the slices, and tells the leader how that goes.
func (h *Homecoming) ship(in *handing, now time.Time) {
	s := in.shipment
	if s.id.Upto == nil {
		if now.Sub(in.toldAt) >= headwayEvery && now.Sub(s.began) < longestSealing {
			h.tell(in, now)
		}
		return
	}
	for _, p := range s.parcels {
		// A link may stall for many seconds on one lost packet, or a folder on its disk.
		overdue := s.halfTook > 0 && now.Sub(p.sentAt) > max(s.halfTook, stalledAfter)*time.Duration(p.sending)
		switch {
		case p.sending > 0 && !overdue, p.sending >= len(p.folders), now.Before(p.retryAt):
		case p.sending > 0 && !p.triedAt.After(p.sentAt):
			p.tryNext(now)
		case h.Links.Dial(p.folders[0]):
			h.send(in.call, s, p)
		case now.Sub(p.triedAt) > dialWithin:
			p.tryNext(now)
		}
	}
	switch {
	case len(s.parcels) == 0:
		if in.shipment = nil; s.proxy {
			in.said.proxied, in.said.proxying = append(slices.Clip(in.said.proxied), s.id), false
		} else {
			in.said.own = s.id
			h.returner.bundles++
		}
		if h.stats.Bundles++; in.vouching == nil || !h.vouch(in, now) {
			h.tell(in, now)
		}
		h.cfg.Log.Info("handed in a bundle", "epoch", h.facts.Parent, "took", h.since(s.began))
	case s.headway && now.Sub(in.toldAt) >= headwayEvery:
		s.headway = false
		h.tell(in, now)
	}
}

func (h *Homecoming) send(c *call, s *shipment, p *parcel) {
	to := p.folders[0]
	p.sending, p.sentAt = p.sending+1, h.host.Now()
	h.ask(to, h.keepRequest(p.slice, c.passTo(p.shard, to, p.folders[1:])), func(_ string, err error) {
		if p.sending--; err == nil {
			s.parcels, s.headway = slices.DeleteFunc(s.parcels, func(other *parcel) bool { return other == p }), true
			if s.halfTook == 0 && 2*len(s.parcels) <= s.shards {
				s.halfTook = h.since(s.began)
			}
			return
		}
		h.cfg.Log.Debug("a worker did not take a slice", "peer", to.Name, "error", err)
		p.retryAt = h.host.Now().Add(retryAfter)
		p.tryNext(h.host.Now())
	})
}

// keepAndPassOn answers once enough folders have a slice, so that no cut names a change which only one of them could fold.
func (h *Homecoming) keepAndPassOn(slice string, others []direct.Depot, done reply) {
	lacking := min(corroboration, 1+len(others))
	spare := 1 + len(others) - lacking
	count := func(err error) {
		if err == nil {
			if lacking--; lacking == 0 {
				done(nil, nil)
			}
		} else if spare--; spare == -1 {
			done(nil, err)
		}
	}
	h.keep([]string{slice}, func(_ []byte, err error) { count(err) })
	for _, other := range others {
		h.ask(other, h.keepRequest(slice, nil), func(_ string, err error) { count(err) })
	}
}
