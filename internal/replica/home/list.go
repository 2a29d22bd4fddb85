package home

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// List describes the zones that this node has heard of. It belongs to the loop, and calls done on a later turn.
func (h *Homes) List(done func(api.Zones, error)) {
	var records []zone.Record
	list := api.Zones{Homes: []api.Zone{}}
	h.start(new(job), "list the zones", func(ctx context.Context) error {
		return h.read(func(v *view.View) (err error) {
			list.View = h.Front.Describe(v.Epoch())
			records, err = collect(v.Zones(ctx))
			return err
		})
	}, func(err error) {
		for i := range records {
			list.Homes = append(list.Homes, h.describe(&records[i]))
		}
		slices.SortFunc(list.Homes, func(a, b api.Zone) int { return strings.Compare(a.Name, b.Name) })
		h.markAway(list.Homes, func() { done(list, front.Problem(err)) })
	})
}

func (h *Homes) describe(z *zone.Record) api.Zone {
	out := api.Zone{Name: z.Name, Home: z.Home, State: api.ZoneOpen, Term: z.Term.Number()}
	switch isHere := z.Home == h.Name; {
	case h.Removed(z.Home), isHere && z.Permit != h.permit.number(h.Store):
		out.State = api.ZoneClosed
	case !isHere && (!h.InTouch(z.Home) || h.IsAwayLeaf(z.Home)):
		out.State = api.ZoneUnreachable
	case z.Moving:
		out.State = api.ZoneMoving
	case isHere && h.checkHeld(z) != nil:
		out.State = api.ZoneClosed
	}
	return out
}

// markAway has a leaf ask its upstream which homes are out of touch, since it cannot tell by itself.
func (h *Homes) markAway(zones []api.Zone, done func()) {
	isElsewhere := func(z api.Zone) bool { return z.Home != h.Name && z.State != api.ZoneClosed }
	upstream := h.Upstream()
	if upstream == "" || !slices.ContainsFunc(zones, isElsewhere) {
		done()
		return
	}
	h.Ask(upstream, request{kind: askAway}.encode(), leastWait, func(o ask.Outcome) {
		away := answerIn(o, upstream).Away
		for i, z := range zones {
			if isElsewhere(z) && (o.Err != nil || slices.Contains(away, z.Home)) {
				zones[i].State = api.ZoneUnreachable
			}
		}
		done()
	})
}

// AnswerAtOnce takes the one request that belongs to the loop.
func (h *Homes) AnswerAtOnce(request []byte) (answer []byte, taken bool) {
	if !IsAboutMembers(request) {
		return nil, false
	}
	a := Answer{Away: h.AwayHomes()}
	for _, m := range h.Members() {
		if m.Name != h.Name && !h.InTouch(m.Name) {
			a.Away = append(a.Away, m.Name)
		}
	}
	return a.encode(), true
}

// IsAboutMembers reports whether a request is that one.
func IsAboutMembers(request []byte) bool { return len(request) > 0 && request[0] == askAway }
