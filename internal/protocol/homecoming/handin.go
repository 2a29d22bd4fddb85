package homecoming

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// handing is a bundle on its way to the folders of one call.
type handing struct {
	call    *call
	upto    clock.Vector // nil until it is sealed
	parcels []*parcel    // that have yet to be delivered
	// toldAt is when the leader was last told how far it has got, and headway says that it has got further.
	toldAt  time.Time
	headway bool
}

// parcel is one shard's slice. It goes to only one folder, since a returner's uplink is the narrowest place on its way.
type parcel struct {
	slice   string
	folders []direct.Depot // the first is the one to try
	triedAt time.Time      // when that became so
	sending bool
	retryAt time.Time
}

func (p *parcel) tryNext(now time.Time) {
	p.folders, p.triedAt = append(p.folders[1:], p.folders[0]), now
}

func (h *Homecoming) seal(c *call) {
	now := h.host.Now()
	r, in := &h.returner, &handing{call: c, toldAt: now}
	after, _, _, known := h.node.Backlog()
	if !known {
		return // until a later tick. It may be taking back its spent claims
	}
	r.handing = in
	r.calls++
	// Each returner has an order of its own, so that every folder is kept busy.
	order := h.host.Rand().Perm(c.shards.Count())
	for _, shard := range order {
		p := &parcel{triedAt: now, folders: h.shuffled(c, shard)}
		h.Links.Dial(p.folders[0])
		in.parcels = append(in.parcels, p)
	}
	var sealed bundle.Bundle
	var err error
	h.host.GoUrgently(func(ctx context.Context) { sealed, err = h.node.Seal(ctx, after, c.shards) }, func() {
		switch {
		case r.handing != in:
		case err != nil:
			h.fallBack("its backlog cannot be sealed", err)
		default:
			bytes := 0
			for i, shard := range order {
				in.parcels[i].slice, bytes = sealed.Slices[shard], bytes+len(sealed.Slices[shard])
			}
			in.upto, in.headway = sealed.Upto, true
			h.cfg.Log.Info("sealed a bundle", "epoch", h.facts.Parent, "rows", sealed.Rows, "bytes", bytes)
		}
	})
}

// handIn sends the slices, and tells the leader how that goes.
func (h *Homecoming) handIn(in *handing, now time.Time) {
	if in.upto == nil {
		return
	}
	for _, p := range in.parcels {
		switch {
		case p.sending || now.Before(p.retryAt):
		case h.Links.Dial(p.folders[0]):
			h.send(in, p)
		case now.Sub(p.triedAt) > dialWithin:
			p.tryNext(now)
		default:
			p.retryAt = now.Add(retryAfter)
		}
	}
	switch {
	case !in.headway:
	case len(in.parcels) == 0:
		in.headway = false
		h.stats.Bundles++
		h.post(&handed{in.call.id, in.upto, h.node.Seen()})
		h.cfg.Log.Info("handed in a bundle", "epoch", h.facts.Parent)
	case now.Sub(in.toldAt) >= headwayEvery:
		in.headway, in.toldAt = false, now
		h.post(&handed{call: in.call.id})
	}
}

func (h *Homecoming) send(in *handing, p *parcel) {
	p.sending = true
	h.ask(p.folders[0], h.keepRequest(p.slice, p.folders[1:]), func(_ string, err error) {
		if p.sending = false; err == nil {
			in.parcels, in.headway = slices.DeleteFunc(in.parcels, func(other *parcel) bool { return other == p }), true
			return
		}
		h.cfg.Log.Debug("a folder did not take a slice", "peer", p.folders[0].Name, "error", err)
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
