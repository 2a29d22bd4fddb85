package replica

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/home"
)

// Homes is the node's part in the zones.
func (r *Replica) Homes() *home.Homes { return r.homes }

func (r *Replica) openHomes() (err error) {
	name := r.cfg.Store.Name
	cfg := home.Config{
		Name: name, Disk: r.cfg.Store.FS, Store: r.store, Front: r.front, Log: r.log, Hub: r.cfg.Hub, IsLane: r.cfg.Leaf.Lane != "",
		Copied: r.cfg.Origin == catchup.Copied && !r.cfg.RanSinceCopied, Unwitnessed: r.cfg.Origin != catchup.Original,
		Waits: r.cfg.HomeWaits, Wall: r.TimeOfDay,
		Changes:    r.changes.Load,
		Cedes:      r.cedes,
		ListLapsed: r.lapsed.List,
		LapsedKept: r.lapsed.IsKept,
		Leaves:     func() []api.Leaf { return r.upstream.Leaves() },
		AllLeaves:  r.Leaves,
		Compact:    r.Compact,
		Vouched:    r.vouched,
		Upstream: func() string {
			if r.leaf == nil || r.leaf.Upstream() == nil {
				return ""
			}
			return r.leaf.Upstream().Name
		},
		Current: func() bool { return r.state == api.StateCurrent },
		Members: r.Members,
		InTouch: func(depot string) bool {
			return r.company.InTouch(depot) || r.members.IsLeaf(depot) && r.leaf == nil && r.upstream.mayReach(depot)
		},
		IsAwayLeaf: func(name string) bool { return r.leaf == nil && r.members.IsLeaf(name) && r.fleet.IsAway(name) },
		AwayHomes: func() []string {
			if r.leaf != nil {
				return nil
			}
			return r.fleet.AwayHomes()
		},
		Removed:  r.members.Removed,
		WriterOf: func(depot string) clock.WriterID { return clock.WriterID(r.members.List().Find(depot).Writer) },
		Accepts:  handing{r}.Accepts,
		Offer:    func(last clock.Dot) { r.relay.Offer(last) },
		Hurry:    r.keepBypasses,
		Keep:     r.keepShowing,
		Ask: func(depot string, request []byte, wait time.Duration, done func(ask.Outcome)) {
			if r.members.List().Find(depot).Format == epoch.Format8 { // its release would take this for another kind of request
				r.host.GoUrgently(func(context.Context) {}, func() { done(ask.Outcome{}) })
				return
			}
			r.ask.Call(depot, append([]byte{askHome}, request...), wait, func(o ask.Outcome) {
				if r.holder != nil && o.Err == nil && !home.IsAboutMembers(request) && !home.IsRead(request) { // no answer carries changes to a partial leaf
					r.leaf.HurryWithinBudget()
				}
				done(o)
			})
		},
	}
	if r.cfg.isLeaf() {
		cfg.ListLapsed = nil
	}
	r.homes, err = home.Open(r.host, cfg)
	return err
}

// FetchLeft estimates how long the node will go on fetching an epoch, and so take no changes. It is zero if there is no telling.
func (r *Replica) FetchLeft() time.Duration { return r.rejoin.Progress().Left }

// worthABypass is how long a fetch must have to go, for a dial to pay.
const worthABypass = 2 * time.Second

// keepBypasses is [home.Config.Hurry].
func (r *Replica) keepBypasses(hasSome bool) bool {
	if r.FetchLeft() < worthABypass && (!hasSome || r.state != api.StateRejoining) { // backlogs follow the fetch
		return false
	}
	for _, n := range r.mesh.Neighbours() {
		if n.Reachable {
			r.ask.KeepBypass(n.Name, n.Addr)
		}
	}
	return true
}

// hurryForHomes fetches what a zone waits for, whatever the leaf's pace.
func (l *leafing) hurryForHomes() {
	const atMostEvery = time.Second
	if l.r.homes.WasOffered() {
		l.Overdraw()
	}
	if now := l.r.host.Now(); now.Sub(l.homesAt) >= atMostEvery && l.r.homes.HasLacked() {
		if l.homesAt = now; l.r.holder != nil {
			l.r.ExpectOthers()
		}
		l.Hurry()
	}
}
