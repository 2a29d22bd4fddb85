package replica

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/rejoin"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
)

// Package plan decides what the node may send and take. This file brings it the facts.

// staging is what the node keeps for that.
type staging struct {
	// aloneAt is when it last had no neighbour.
	aloneAt time.Time
	company plan.Company // as of the last tick
	record  plan.Record
}

// votersReturnWithin is how long runs wait for an epoch on which nobody is at work. On slow links its rescues outlast the minute.
const votersReturnWithin = 30 * time.Second

// may goes by the present facts, since a frame or a job can change them between two ticks.
func (r *Replica) may(wanted plan.Permits) bool { return plan.PermitsOf(r.stage()).Allow(wanted) }

func (r *Replica) stage() api.Stage {
	fetch := r.rejoin.Progress().Phase
	if r.straggling.target != (epoch.ID{}) {
		fetch = rejoin.Fetching
	}
	adopting := r.chores.superblock.running && r.newest() != r.epoch
	return plan.Facts{
		State:     r.state,
		Company:   r.staging.company,
		Spending:  r.spending.running,
		Offering:  r.homecoming.Offering(),
		Called:    r.homecoming.Called(),
		Behind:    r.expectsSwap(),
		Searching: fetch == rejoin.Searching || fetch == rejoin.Idle && !adopting,
		Fetching:  fetch != rejoin.Searching && fetch != rejoin.Idle,
		Building:  r.rejoin.Building(),
		Rejudging: (adopting || r.compact.Imminent() && !r.compact.IdleFor(votersReturnWithin)) && r.hasManyUndecided(),
		Sifting:   r.sync.sifting.running.Load() || r.sync.sifting.due.Load() && r.store.HasUnsent(),
	}.Stage()
}

// expectsSwap is [plan.Facts.Behind].
func (r *Replica) expectsSwap() bool {
	if r.newest() == r.epoch || r.epochs.unreadable != "" || r.rejoin.Progress().Failure != nil {
		return false
	}
	hasIt := func(n mesh.Neighbour) bool { return n.Epoch == r.newest() }
	return !r.epochs.fetching || r.rejoin.Promising() || slices.ContainsFunc(r.company.Neighbours(), hasIt)
}

// noteCompany is called at each tick.
func (r *Replica) noteCompany() {
	s, now := &r.staging, r.host.Now()
	if r.mesh.Degree() == 0 {
		s.aloneAt = now
	}
	s.company = plan.Company{
		Neighbours:        r.mesh.Degree(),
		For:               now.Sub(s.aloneAt),
		AnyCurrent:        r.hasCurrentNeighbour(),
		Depots:            len(r.members.Counted()),
		MayCallHomecoming: !r.cfg.Homecoming.Off && !r.mesh.InMajority(),
	}
}

func (r *Replica) hasCurrentNeighbour() bool {
	return slices.ContainsFunc(r.mesh.Neighbours(), func(n mesh.Neighbour) bool { return n.State == api.StateCurrent })
}

// noteStage keeps the record of the last return, and returns the present stage.
func (r *Replica) noteStage() api.Stage {
	stage := r.stage()
	r.staging.record.Note(stage, r.host.Now())
	return stage
}

// showStage is for a full node. A leaf's way back is in [api.LeafStatus].
func (r *Replica) showStage(s *api.Status) {
	s.Stage = r.noteStage()
	s.LastReturn = r.staging.record.List(r.host.Now(), r.cfg.Store.Wall())
}
