package replica

import (
	"errors"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// decideState works out what the node is. It is current only if nothing says otherwise.
func (r *Replica) decideState(proved bool) string {
	_, behind := r.store.Behind()
	switch {
	case errors.Is(behind, store.ErrJoining):
		return api.StateJoining
	case !r.inMajority() || r.members.removed:
		return api.StateOffline
	case r.stage != joined || r.members.unread:
		return api.StateRejoining
	case r.newest() != r.epoch || r.cfg.Follow.leadsFrom(r.manifest): // it has an epoch to move to
		return api.StateRejoining
	case behind != nil || r.store.Health().Failure != nil || r.damaged(): // its disk is in trouble
		return api.StateRejoining
	case !proved || !r.upToDate():
		return api.StateRejoining
	case r.compact.Recovering():
		return api.StateRejoining
	}
	return api.StateCurrent
}

// updateState tells clients, peers and the vote what the node is.
func (r *Replica) updateState() {
	r.reviewProof()
	r.updateStanding()
	state := r.decideState(r.proof.letsItBeFresh())
	if state != r.state {
		r.log.Info("the node is "+state, "epoch", r.epoch)
		r.state = state
	}
	current, fresh := state == api.StateCurrent, r.shownState() == api.StateCurrent
	if fresh {
		r.fresh.Renew(r.epoch.Number)
	} else {
		r.fresh.Revoke()
	}
	r.tokenCheck.sound.Store(state != api.StateJoining && r.isSound())
	r.compact.SetReady(current || r.proof.dammed && r.decideState(true) == api.StateCurrent)
	r.compact.SetInTouch(r.inMajority())
	r.describeSelf()
	if hub := r.cfg.Hub; hub != nil && state != api.StateJoining {
		hub.SetView(api.View{Epoch: view.APIEpoch(r.epoch), Stale: !fresh})
	}
}

// shownState is what clients are told.
func (r *Replica) shownState() string {
	if r.state == api.StateCurrent && r.inDispute() {
		return api.StateRejoining
	}
	return r.state
}

// caughtUp reports that no neighbour is known to hold much that this node lacks.
// One that is ahead of all its neighbours has nobody to catch up with.
func (r *Replica) caughtUp() bool {
	return r.synced() || r.relay.Stats().Neighbours == 0
}

// upToDate is caughtUp, but stricter about a node with no neighbour on its epoch to compare
// with. That one is up to date only if it is a majority by itself; or for a while if it was
// current already, as when it is the first to swap.
func (r *Replica) upToDate() bool {
	if r.synced() {
		return true
	}
	soleVoter := len(r.members.counted) == 1 && r.members.counted[0].Name == r.cfg.Store.Name
	lately := r.state == api.StateCurrent && r.host.Now().Sub(r.sync.inStepAt) < maxOutOfStep
	return r.caughtUp() && (soleVoter || lately)
}

// noteFlow follows whether changes can pass through this node.
func (r *Replica) noteFlow() {
	now := r.host.Now()
	if r.synced() {
		r.sync.inStepAt = now
	}
	if now.Sub(r.sync.storing.at) < rollCallEvery {
		return
	}
	// A mere proposal holds back no change, and its fetch may never have another range to store.
	onItsWay := r.epochs.unreadable == "" && (!r.epochs.fetching || r.rejoin.Progress().Failure == nil)
	r.sync.storing = finding{at: now, holds: onItsWay && r.store.Health().Failure == nil && r.store.RoomForPeers() == nil}
	if r.sync.storing.holds {
		r.sync.storedAt = now
	}
}

// stuck reports that the node has long been unable to store what its neighbours send.
func (r *Replica) stuck() bool { return r.sync.storing.at.Sub(r.sync.storedAt) > stuckAfter }

// lagging reports that the node has long been behind its neighbours. After an outage, those behind it need a proof in any case.
func (r *Replica) lagging() bool {
	long := func(since time.Time) bool { return r.host.Now().Sub(since) > stuckAfter }
	return !r.caughtUp() && long(r.sync.inStepAt) && long(r.startedAt) && long(r.mesh.MajorityRegained())
}

func (r *Replica) describeSelf() {
	self := mesh.Self{Epoch: r.epoch, Voters: r.members.counted, State: r.state, Lag: r.relay.Lag(), LiveBytes: r.relay.Stats().SpanBytesIn}
	self.Newcomers, self.Joining, self.Stuck = r.members.newcomers, !r.stage.caughtUp(), r.stuck()
	self.Removed, self.Lagging = r.members.replaced, r.lagging()
	if r.cfg.Follow.leadsFrom(r.manifest) {
		self.Genesis = r.cfg.Follow.genesis()
	} else if r.manifest != nil {
		self.Genesis = r.manifest.Genesis
	}
	r.mesh.SetSelf(self)
}
