package catchup

import (
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Verdict is what the node is.
type Verdict struct {
	// State is what its peers and its own chores go by, and Shown is what clients are told.
	// Shown is worse while the node has caught up, and yet its answers may differ from other depots'.
	State, Shown string
	// MayPropose says that it should propose epochs on its timer.
	MayPropose bool
}

// Fresh reports whether answers go out without the stale mark.
func (v Verdict) Fresh() bool { return v.Shown == api.StateCurrent }

// Hung stands in for the verdict while a disk holds up the loop. The node's links go silent, and the last word that it is fresh runs out.
var Hung = Verdict{State: api.StateOffline, Shown: api.StateOffline}

// Show puts the verdict in a status.
func (v Verdict) Show(s *api.Status) { s.State, s.Stale = v.Shown, !v.Fresh() }

// Decide works out what the node is now.
func (t *Tracker) Decide() Verdict {
	t.reviewProof()
	t.state = t.decide(t.proof.state.letsItBeFresh())
	v := Verdict{State: t.state, Shown: t.state}
	switch {
	case t.state != api.StateCurrent:
	case len(t.neighbours) == 0 && !t.facts.CountsAlone: // it need not wait for its lease to know that
		v.Shown = api.StateOffline
	case t.facts.Disputed:
		v.Shown = api.StateRejoining
	}
	// A proposer's own clock is the cut, so the others would have to wait for whatever has yet to leave it.
	v.MayPropose = t.state == api.StateCurrent && t.lag.leaving <= trailAfter || t.proof.state == starved && t.decide(true) == api.StateCurrent
	return v
}

// decide calls the node current only if nothing says otherwise.
func (t *Tracker) decide(proved bool) string {
	_, behind := t.store.Behind()
	switch f := &t.facts; {
	case errors.Is(behind, store.ErrJoining):
		return api.StateJoining
	case !t.InMajority() || f.Removed:
		return api.StateOffline
	case t.stage != Joined || f.RosterUnread:
		return api.StateRejoining
	case f.Newest != t.epoch || f.Crossing:
		return api.StateRejoining
	case behind != nil || f.DiskInTrouble:
		return api.StateRejoining
	case !proved || !t.upToDate() || f.Recovering:
		return api.StateRejoining
	}
	return api.StateCurrent
}

// upToDate reports that the node is level with its neighbours. With none on its epoch to compare
// with, it is up to date only if it is a majority by itself; or for a while if it was current already, as when it is the first to swap.
func (t *Tracker) upToDate() bool {
	if t.lag.level {
		return true
	}
	lately := t.state == api.StateCurrent && t.since(t.lag.levelAt) < maxOutOfStep
	return t.relay.Stats().Neighbours == 0 && (t.facts.CountsAlone || lately)
}
