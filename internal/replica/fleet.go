package replica

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/allowance"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/replica/fleet"
)

// Package fleet tells every full node how each site is. This file says how this one is.

// reporting is the node's part in that.
type reporting struct {
	*fleet.Fleet // nil at a leaf
	teller       fleet.Teller
	// A depot's bill is as of billedAt. A leaf's is its link's to keep.
	bill           *allowance.Allowance
	billedAt       time.Time
	hasBeenCurrent bool
}

// A change counts as unsent once it has waited for unsentAfter, since a busy site always has some on their way.
const unsentAfter, billEvery = 5 * time.Second, 5 * time.Second

func (r *Replica) openFleet() {
	if r.leaf != nil {
		r.fleet.teller = fleet.Teller{Host: r.host, Self: r.leaf.report}
		return
	}
	r.fleet.bill = allowance.New(0)
	r.fleet.Fleet = fleet.Open(r.host, fleet.Config{
		Name: r.cfg.Store.Name, Self: r.depotReport, TimeOfDay: r.TimeOfDay, Depots: r.Members, Leaves: r.members.Leaves,
		Removed: r.members.Removed, InMajority: r.mesh.InMajority, Disk: r.cfg.Store.FS, Chore: r.newChore(), Log: r.log,
	})
}

// Fleet describes every site. It is refused at a leaf.
func (r *Replica) Fleet() (api.Fleet, error) {
	if r.leaf != nil {
		return api.Fleet{}, api.Errorf(api.CodeBadRequest, "a leaf is told nothing of the fleet, to spare its link. Ask any full node")
	}
	if r.manifest == nil || r.members.Unread() || !r.members.KnowsLeaves() {
		return api.Fleet{}, api.Errorf(api.CodeJoining, "this node has yet to read the list of the swarm's sites")
	}
	return r.fleet.List(), nil
}

func (r *Replica) report() fleet.Report {
	report := fleet.Report{State: r.state, UnsentFiles: r.unsentFiles()}
	if count, seconds := r.Unsent(); seconds >= unsentAfter.Seconds() {
		report.Unsent = count
	}
	if p := r.progress(); p != nil {
		report.Left = time.Duration(math.Ceil(p.SecondsLeft)) * time.Second
	}
	return report
}

func (r *Replica) depotReport() fleet.Report {
	f, report := &r.fleet, r.report()
	if now := r.host.Now(); r.cfg.Leaf.UsedBytes != nil && now.Sub(f.billedAt) >= billEvery {
		if f.bill.Note(r.TimeOfDay(), r.cfg.Leaf.UsedBytes(r.TimeOfDay())); !f.hasBeenCurrent { // what a start costs will not recur
			f.bill.Spread()
		}
		f.billedAt, f.hasBeenCurrent = now, f.hasBeenCurrent || r.state == api.StateCurrent
	}
	if report.Stage, report.MonthBytes = r.stage(), f.bill.UsedBytes(); report.MonthBytes > 0 {
		report.ForecastBytes = f.bill.ForecastBytes()
	}
	return report
}

// report calls a leaf paced for as long as it keeps a long pace, or it would have two changes to tell of at every update.
func (l *leafing) report() fleet.Report {
	report, link := l.r.report(), l.Status()
	report.MonthBytes, report.ForecastBytes, report.BudgetBytes = link.MonthBytes, link.ForecastBytes, link.BudgetBytes
	report.IsHome = l.r.homes.Stats().Held > 0
	keepsALongPace := report.State == api.StateCurrent && link.PaceSeconds > leaf.FreshFor.Seconds()
	if keepsALongPace || report.State == api.StateRejoining && l.decide().Shown == api.StatePaced {
		report.State = api.StatePaced
	}
	for _, code := range slices.Compact(slices.Sorted(slices.Values(l.alarms))) {
		report.Alarms += " " + string(code)
	}
	report.Alarms = strings.TrimSpace(report.Alarms)
	return report
}

// tellFleet leaves it to the rest of its leaf to speak for a lane.
func (l *leafing) tellFleet() {
	if r, up := l.r, l.Upstream(); up != nil && r.links[up.Link].Version >= host.Version12 && r.cfg.Leaf.Lane == "" {
		r.fleet.teller.Tick(up.Link)
	}
}

func (r *Replica) closeFleet() {
	if r.leaf != nil || r.store.Hung() != nil {
		return
	}
	if err := r.fleet.Close(); err != nil {
		r.log.Warn("could not save what is known of the fleet", "error", err)
	}
}
