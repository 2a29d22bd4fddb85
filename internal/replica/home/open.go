package home

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// maxAsking bounds the questions that are open at once. Each may start a search of the swarm.
const maxAsking = 32

// opening is the start of a term: a zone's first, one on a disk that has lost its permit, or a take-over.
type opening struct {
	client   context.Context
	last     zone.Record
	takeOver bool
	done     func(api.Zone, error)

	// The disk that the term ends with may have sent its last grants to any depot, so each is asked what it has.
	unasked, silent []string
	asking          int
	owed            clock.Vector
}

func checkName(name string) error {
	if !api.IsDepotName(name) {
		return api.Errorf(api.CodeBadRequest, "%.80q is not a depot's name: %s", name, api.DepotNameRule)
	}
	return nil
}

// OpenZone makes this disk a zone's home. To take over is to do without the disk that was, and without any
// depots that are away with its last grants. It belongs to the loop, and may call done at once.
func (h *Homes) OpenZone(client context.Context, name string, takeOver bool, done func(api.Zone, error)) {
	if err := checkName(name); err != nil {
		done(api.Zone{}, err)
		return
	}
	if h.isOpening { // two of one zone would end each other's terms
		h.after(askAgainAfter, func() { h.OpenZone(client, name, takeOver, done) })
		return
	}
	h.isOpening = true
	o := &opening{client: client, takeOver: takeOver, owed: clock.Vector{}, done: func(z api.Zone, err error) {
		h.isOpening = false
		done(z, front.Problem(err))
	}}
	h.start(new(job), "read a zone's record", func(context.Context) (err error) {
		o.last, err = h.record(name)
		return err
	}, func(err error) {
		if err == nil && o.last.Home == h.Name && o.last.Permit == h.permit.number(h.Store) {
			o.done(h.describe(&o.last), nil)
			return
		}
		if err == nil {
			err = h.mayOpen(o)
		}
		if err != nil {
			o.done(api.Zone{}, err)
			return
		}
		for _, m := range h.Members() {
			switch {
			case m.Name == h.Name || m.Removed || !o.last.Opened() && name == h.Name:
			case h.InTouch(m.Name):
				o.unasked = append(o.unasked, m.Name)
			default:
				o.silent = append(o.silent, m.Name)
			}
		}
		o.owed.Merge(o.last.After)
		h.callRoll(o)
	})
}

// lastHome is the depot whose disk the new term does without.
func (o *opening) lastHome() string {
	if !o.last.Opened() {
		return o.last.Name
	}
	return o.last.Home
}

func (h *Homes) mayOpen(o *opening) error {
	switch name, last := o.last.Name, o.lastHome(); {
	case last != h.Name && !o.takeOver:
		return api.Errorf(api.CodeConflict, "the home of the zone %s is %s. Open it there, or move it from there. If that depot is gone for good, remove it, and take the zone over", name, last)
	case last != h.Name && !h.Removed(last):
		return api.Errorf(api.CodeConflict, "%s, the home of the zone %s, is still a member, and may be granting. If it is gone for good, first run: tideline members remove %s", last, name, last)
	case !h.Current():
		return api.Errorf(api.CodeUnavailable, "this node is stale, so it cannot tell what the zone %s holds. Open it once the node is current", name)
	}
	return nil
}

func (h *Homes) callRoll(o *opening) {
	for len(o.unasked) > 0 && o.asking < maxAsking {
		depot := o.unasked[0]
		o.unasked = o.unasked[1:]
		o.asking++
		h.Ask(depot, request{kind: askChanges, subject: o.lastHome()}.encode(), leastWait, func(outcome ask.Outcome) {
			a := answerIn(outcome, depot)
			if o.asking--; a.Problem != nil && a.Problem != errOldRelease { // which cannot say, but passes on what it has
				o.silent = append(o.silent, depot)
			}
			o.owed.Merge(a.Changes)
			h.callRoll(o)
		})
	}
	switch {
	case o.asking > 0:
	case len(o.silent) > 0 && !o.takeOver:
		slices.Sort(o.silent)
		o.done(api.Zone{}, api.Errorf(api.CodeConflict, "%d depots are out of touch, and may hold grants that this disk lacks: %q. Open the zone when they are back, "+
			"or take it over, and any such grants will be quarantined", len(o.silent), o.silent[:min(len(o.silent), namedKeys)]))
	default:
		h.awaitOwed(o, int(leastWait/askAgainAfter))
	}
}

func (h *Homes) awaitOwed(o *opening, looks int) {
	switch {
	case h.Store.ShownClock().Includes(o.owed):
		var z zone.Record
		chance := uint16(h.host.Rand().Uint32())
		h.start(new(job), "open a zone", func(ctx context.Context) (err error) {
			z, err = h.beginTerm(store.Guarded(ctx, store.GuardOf(o.client)), &o.last, chance)
			return err
		}, func(err error) { o.done(h.describe(&z), err) })
	case looks == 0:
		o.done(api.Zone{}, api.Errorf(api.CodeUnavailable, "other depots have writes of %s that have yet to arrive here; try again", o.lastHome()))
	default:
		h.lacked.Store(true)
		h.after(askAgainAfter, func() { h.awaitOwed(o, looks-1) })
	}
}

// beginTerm grants afresh all that the zone shows. Nobody reads those grants until the record follows them.
func (h *Homes) beginTerm(ctx context.Context, last *zone.Record, chance uint16) (z zone.Record, err error) {
	z = *last
	z.Term, z.Step, z.Home, z.Moving, z.Epoch, z.After = last.Term.Next(h.Wall().Unix(), chance), 0, h.Name, false, 0, nil
	if z.Permit, err = h.permit.obtain(h.Store); err != nil {
		return z, err
	}
	err = h.read(func(v *view.View) error {
		for q := (api.Query{Prefix: api.ZonePrefix(z.Name), Limit: api.MaxPageLimit}); ; {
			page, err := v.Scan(ctx, q)
			if err == nil {
				err = h.grantAfresh(ctx, &z, page.Docs, v.Now)
			}
			if err != nil || page.Next == nil {
				return err
			}
			q.After = *page.Next
		}
	})
	if err == nil {
		err = h.succeed(ctx, last, z)
	}
	return z, err
}

func (h *Homes) grantAfresh(ctx context.Context, z *zone.Record, docs []api.Doc, now int64) error {
	var scripts []store.Script
	for _, doc := range docs {
		isReserved := zone.NamesDeadline(doc.Doc)
		if doc.Expires != nil {
			doc.Doc = zone.WithDeadline(doc.Doc, doc.Expires.UnixMilli(), max(doc.Expires.UnixMilli()-now, 1))
		}
		key := z.GrantKey(doc.Key)
		// One that no client could write is left for the quarantine. To refuse would keep the zone closed for ever.
		if _, err := crdt.ParseEdit(crdt.Put, doc.Doc); err == nil && !isReserved {
			scripts = append(scripts, store.Script{Acts: []store.Act{{Key: key, Make: setTo(key, doc.Doc), Unlimited: true}}})
		}
	}
	return h.performAll(ctx, scripts)
}
