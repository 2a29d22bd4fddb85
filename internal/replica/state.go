package replica

import (
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// updateState decides what the node is, and tells clients and peers.
func (r *Replica) updateState() {
	_, behind := r.store.Behind()
	newest, state := r.newest(), api.StateCurrent
	switch {
	case errors.Is(behind, store.ErrJoining):
		state = api.StateJoining
	case !r.mesh.InMajority() || r.members.removed:
		state = api.StateOffline
	case r.stage != joined:
		state = api.StateRejoining
	case behind != nil || r.cfg.Follow.leadsFrom(r.manifest) || newest != r.epoch || !r.upToDate() || r.store.Health().Failure != nil || r.damaged():
		state = api.StateRejoining
	}
	if state != r.state {
		r.log.Info("the node is "+state, "epoch", r.epoch)
		r.state = state
	}
	current := state == api.StateCurrent
	if current {
		r.fresh.Renew(r.epoch.Number)
	} else {
		r.fresh.Revoke()
	}
	r.compact.SetReady(current)
	r.updateStanding()
	r.describeSelf()
	if hub := r.cfg.Hub; hub != nil && state != api.StateJoining {
		hub.SetView(api.View{Epoch: view.APIEpoch(r.epoch), Stale: !current})
	}
}

// caughtUp reports that no neighbour is known to hold much that this node lacks.
// One that is ahead of all its neighbours has nobody to catch up with.
func (r *Replica) caughtUp() bool {
	return r.synced() || r.relay.Stats().Neighbours == 0
}

// upToDate is caughtUp, but takes having nobody to compare with for an answer only
// from a node that was current already, or that is a majority by itself.
func (r *Replica) upToDate() bool {
	sole := len(r.members.counted) == 1 && r.members.counted[0].Name == r.cfg.Store.Name
	return r.synced() || r.caughtUp() && (sole || r.state == api.StateCurrent)
}

func (r *Replica) describeSelf() {
	self := mesh.Self{Epoch: r.epoch, Voters: r.members.counted, State: r.state, Lag: r.relay.Lag(), LiveBytes: r.relay.Stats().SpanBytesIn}
	self.Joining = !r.stage.caughtUp()
	if r.cfg.Follow.leadsFrom(r.manifest) {
		self.Genesis = r.cfg.Follow.genesis()
	} else if r.manifest != nil {
		self.Genesis = r.manifest.Genesis
	}
	r.mesh.SetSelf(self)
}
