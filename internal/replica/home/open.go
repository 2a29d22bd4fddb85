package home

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// opening is the start of a term: a zone's first, one on a disk that has lost its permit, or a take-over.
type opening struct {
	client   context.Context
	last     zone.Record
	takeOver bool
	done     func(api.Zone, error)
	roll     *roll
}

func checkName(name string) error {
	if !api.IsDepotName(name) {
		return api.Errorf(api.CodeBadRequest, "%.80q is not a depot's name: %s", name, api.DepotNameRule)
	}
	return nil
}

// OpenZone makes this disk a zone's home. To take over is to do without the disk that was, and without any
// depots or leaves that are away with its last grants. It belongs to the loop, and may call done at once.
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
	o := &opening{client: client, takeOver: takeOver, roll: new(roll), done: func(z api.Zone, err error) {
		h.isOpening = false
		done(z, front.Problem(err))
	}}
	h.start(new(job), "read a zone's record", func(context.Context) (err error) {
		o.last, err = h.record(name)
		return err
	}, func(err error) {
		if err == nil && o.last.Home == h.Name && o.last.Permit == h.permit.number(h.Store) && (!takeOver || !h.lacksGrants(&o.last)) {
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
		if !o.last.Opened() && name == h.Name && !h.replacement.known && !h.replacement.joined {
			h.awaitOwed(o, 0)
			return
		}
		o.roll = h.newRoll(name, o.lastHome())
		o.roll.done = func() { h.afterRoll(o) }
		h.callRoll(o.roll)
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

func (h *Homes) afterRoll(o *opening) {
	if silent := o.roll.silent; len(silent) > 0 && !o.takeOver {
		o.done(api.Zone{}, api.Errorf(api.CodeConflict, "%d depots or leaves are out of touch, and may hold grants that this disk lacks: %q. Open the zone when they are back, "+
			"or take it over, and any such grants will be quarantined", len(silent), silent[:min(len(silent), namedKeys)]))
		return
	}
	if !o.takeOver { // these may have gone with an earlier home
		o.roll.owed.Merge(o.last.After)
	}
	h.awaitOwed(o, int(leastWait/askAgainAfter))
}

func (h *Homes) awaitOwed(o *opening, looks int) {
	switch hasAll := h.Store.ShowsAll(o.roll.owed); {
	case hasAll && o.last.Precedes(&o.roll.latest) && !o.takeOver:
		o.done(api.Zone{}, api.Errorf(api.CodeConflict, "another node has a later word on the zone %s, by which its home is %s. Try again; if that word never comes here, take the zone over", o.last.Name, o.roll.latest.Home))
	case hasAll:
		h.begin(o, true)
	case looks == 0:
		o.done(api.Zone{}, api.Errorf(api.CodeUnavailable, "earlier writes to the zone %s have yet to arrive here. Try again; if no depot has them any more, take the zone over", o.last.Name))
	default:
		h.lacked.Store(true)
		h.after(askAgainAfter, func() { h.awaitOwed(o, looks-1) })
	}
}

// errUndecided keeps a claim from becoming a grant, which is final, while the rest of its batch may yet fall.
var errUndecided = api.Errorf(api.CodeUnavailable, "the zone's keys have conditional writes of an older release, which an epoch must decide first. "+
	"Upgrade the depots that make those, run `tideline compact`, and open the zone again")

func (h *Homes) begin(o *opening, mayCompact bool) {
	var z zone.Record
	term := max(o.last.Term, o.roll.latest.Term).Next(h.Wall().Unix(), uint16(h.host.Rand().Uint32()))
	h.start(new(job), "open a zone", func(ctx context.Context) (err error) {
		z, err = h.beginTerm(store.Guarded(ctx, store.GuardOf(o.client)), &o.last, term)
		return err
	}, func(err error) {
		if errors.Is(err, errUndecided) && mayCompact {
			h.Compact(func(epoch.ID, error) { h.begin(o, false) })
		} else {
			o.done(h.describe(&z), err)
		}
	})
}

func checkDecided(ctx context.Context, v *view.View, name string) (undecided error) {
	err := v.Undecided(ctx, []string{api.ZonePrefix(name)}, func(e *crdt.Entry) {
		if e.IsProvisional(v) {
			undecided = errUndecided
		}
	})
	return cmp.Or(err, undecided)
}

// beginTerm grants afresh all that the zone shows. Nobody reads those grants until the record follows them.
func (h *Homes) beginTerm(ctx context.Context, last *zone.Record, term zone.Term) (z zone.Record, err error) {
	z = *last
	z.Term, z.Step, z.Home, z.Moving, z.Epoch, z.After = term, 0, h.Name, false, 0, nil
	if z.Permit, err = h.permit.obtain(h.Store); err != nil {
		return z, err
	}
	var counters []string
	err = h.read(func(v *view.View) error {
		if !last.Opened() {
			if err := checkDecided(ctx, v, z.Name); err != nil {
				return err
			}
		}
		for q := (api.Query{Prefix: api.ZonePrefix(z.Name), Limit: api.MaxPageLimit}); ; {
			page, err := v.Scan(ctx, q)
			if err == nil {
				err = h.grantAfresh(ctx, v, last, &z, page.Docs)
			}
			for i := 0; i < len(page.Docs) && err == nil && !last.Opened(); i++ {
				err = v.Inspect(page.Docs[i].Key, func(s *crdt.State) error {
					if slices.ContainsFunc(s.Entries(), func(e crdt.Entry) bool { return e.Kind == crdt.Shard }) {
						counters = append(counters, page.Docs[i].Key)
					}
					return nil
				})
			}
			if err != nil {
				return err
			} else if page.Next == nil {
				break
			}
			q.After = *page.Next
		}
		intake, err := takingIn(ctx, v, last, &z)
		if err != nil {
			return err
		}
		return h.performAll(ctx, []store.Script{intake})
	})
	if err == nil {
		err = h.succeed(ctx, last, z)
	}
	if err == nil {
		h.adoptCounters(ctx, z, counters)
	}
	return z, err
}

// adoptCounters gives their copies plain totals, or the increments from before the zone would be listed with the next foreign one.
func (h *Homes) adoptCounters(ctx context.Context, z zone.Record, keys []string) {
	z.Step++ // as it has just been written
	var scripts []store.Script
	for _, key := range keys {
		scripts = append(scripts, h.remaking(&z, key, true))
	}
	if err := h.performAll(ctx, scripts); err != nil {
		h.Log.Warn("could not give the counters of a new zone plain totals", "zone", z.Name, "error", err)
	}
}

func (h *Homes) grantAfresh(ctx context.Context, v *view.View, last, z *zone.Record, docs []api.Doc) error {
	var scripts []store.Script
	for _, doc := range docs {
		isReserved := zone.NamesDeadline(doc.Doc)
		if doc.Expires != nil {
			was, err := v.Stored(last.GrantKey(doc.Key))
			if err != nil {
				return err
			}
			doc.Doc = zone.WithDeadline(doc.Doc, doc.Expires.UnixMilli(), cmp.Or(zone.ReadGrant(was.Doc).TTL, max(doc.Expires.UnixMilli()-v.Now, 1)))
		}
		key := z.GrantKey(doc.Key)
		// One that no client could write is left for the quarantine. To refuse would keep the zone closed for ever.
		if _, err := crdt.ParseEdit(crdt.Put, doc.Doc); err == nil && !isReserved {
			scripts = append(scripts, store.Script{Acts: []store.Act{{Key: key, Make: setTo(key, doc.Doc), Unlimited: true}}})
		}
	}
	return h.performAll(ctx, scripts)
}
