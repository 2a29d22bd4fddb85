package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Package catchup decides what the node is. This file brings it the facts, and acts on its verdict.

func (r *Replica) observe() {
	counted := r.members.Counted()
	stage := r.catchup.Stage()
	r.catchup.Observe(catchup.Facts{
		Newest:        r.newest(),
		Crossing:      r.cfg.Follow.leadsFrom(r.manifest),
		OnItsWay:      r.expectsSwap(),
		RosterUnread:  r.members.Unread(),
		Removed:       r.members.ShutOut(),
		OnlyDepot:     r.isOnlyDepot(),
		CountsAlone:   len(counted) == 1 && counted[0].Name == r.cfg.Store.Name,
		KnowsAVoter:   r.knowsAVoter(),
		Announced:     stage == catchup.Enlisting && r.members.Announced(),
		Vouched:       r.members.Vouched(),
		LeavesUnheard: r.hasUnheardLeaves(),
		LeafAhead:     r.isBehindALeaf(),
		DiskInTrouble: r.store.Failure() != nil || r.damaged(),
		Resuming:      r.chores.superblock.running,
		Recovering:    r.compact.Recovering(),
		Disputed:      r.losses.InDispute(),
	})
}

func (r *Replica) knowsAVoter() bool {
	hasAddress := func(v epoch.Voter) bool { return r.members.List().Find(v.Name).Addr != "" }
	return r.manifest != nil && slices.ContainsFunc(r.manifest.Voters, hasAddress)
}

// updateState tells clients, peers and the vote what the node is.
func (r *Replica) updateState() catchup.Verdict {
	var v catchup.Verdict
	if r.leaf != nil {
		r.leaf.tellFront()
		v = r.leaf.decide()
	} else {
		r.updateTrust()
		r.observe()
		v = r.catchup.Decide()
	}
	if v.State != r.state {
		r.log.Info("the node is "+v.State, "epoch", r.epoch)
		r.state = v.State
	}
	if v.Fresh() {
		r.fresh.Renew(r.epoch.Number)
	} else {
		r.fresh.Revoke()
	}
	r.revoked.Sound.Store(v.State != api.StateJoining && r.isSound())
	r.compact.SetReady(v.MayPropose)
	r.compact.SetInTouch(r.catchup.InMajority())
	r.describeSelf()
	if hub := r.cfg.Hub; hub != nil && v.State != api.StateJoining {
		hub.SetView(api.View{Epoch: view.APIEpoch(r.epoch), Stale: !v.Fresh()})
	}
	return v
}

// catchUp ticks the tracker, and has the store follow it to its next stage.
func (r *Replica) catchUp() {
	r.observe()
	earned, stage := r.catchup.Tick(), r.catchup.Stage()
	switch {
	case earned == stage || !r.chores.superblock.ready(r):
	case stage == catchup.Waived:
		r.chores.superblock.start(r, "end a waiver", func(context.Context) error { return r.store.SetWaived(false) }, func(err error) {
			if err == nil {
				r.catchup.Enter(earned)
			}
		})
	case !r.chores.dropping && !r.damaged():
		r.resumeStore(earned == catchup.Waived, func() { r.catchup.Enter(earned) })
	}
}

func (r *Replica) receiveJoin(link host.Link, body []byte) error {
	r.observe()
	stage := r.catchup.Stage()
	err := r.catchup.Receive(link, r.links[link].Name, body)
	if r.catchup.Stage() != stage { // the disk has proved to be an old one
		r.updateState()
	}
	return err
}

// resumeStore has the store take clients again, once what was fetched for them is durable.
func (r *Replica) resumeStore(waive bool, then func()) {
	r.chores.superblock.start(r, "let clients in", func(context.Context) error {
		if waive != r.store.Waived() {
			if err := r.store.SetWaived(waive); err != nil {
				return err
			}
		}
		return r.store.Resume()
	}, func(err error) {
		if err != nil {
			return
		}
		then()
		r.updateState()
		if r.cfg.Hub != nil {
			r.cfg.Hub.Reset()
		}
	})
}

// inMajority is [catchup.Tracker.InMajority], by the present facts.
func (r *Replica) inMajority() bool {
	r.observe()
	return r.catchup.InMajority()
}

func (r *Replica) restartedAsSoleVoter() bool { return r.catchup.RestartedAsSoleVoter() }

// caughtUp reports that no neighbour is known to hold much that this node lacks.
// One that is ahead of all its neighbours has nobody to catch up with.
func (r *Replica) caughtUp() bool {
	return r.synced() || r.relay.Stats().Neighbours == 0
}

// finding is the last answer to a question that is too costly to ask at every tick.
type finding struct {
	at    time.Time
	holds bool
}

// noteStoring follows whether changes can pass through this node.
func (r *Replica) noteStoring() {
	now := r.host.Now()
	if now.Sub(r.sync.storing.at) < rollCallEvery {
		return
	}
	// A mere proposal holds back no change, and its fetch may never have another range to store.
	onItsWay := r.epochs.unreadable == "" && (!r.epochs.fetching || r.rejoin.Progress().Failure == nil)
	r.sync.storing = finding{at: now, holds: onItsWay && r.store.Failure() == nil && r.store.RoomForPeers() == nil}
	if r.sync.storing.holds {
		r.sync.storedAt = now
	}
}

// stuck reports that the node has long been unable to store what its neighbours send.
func (r *Replica) stuck() bool { return r.sync.storing.at.Sub(r.sync.storedAt) > stuckAfter }

func (r *Replica) describeSelf() {
	self := mesh.Self{Epoch: r.epoch, Voters: r.members.Counted(), State: r.state, Lag: r.catchup.OwnLag(), LiveBytes: r.relay.Stats().SpanBytesIn}
	self.Joining, self.Stuck = !r.catchup.Stage().CaughtUp(), r.stuck()
	self.Newcomers, self.Removed = r.members.Newcomers()
	self.Genesis = r.genesis()
	r.mesh.SetSelf(self)
}

// genesis names the swarm that the node is in, or is crossing to. It is zero on an empty disk.
func (r *Replica) genesis() epoch.Hash {
	if r.cfg.Follow.leadsFrom(r.manifest) {
		return r.cfg.Follow.genesis()
	} else if r.manifest != nil {
		return r.manifest.Genesis
	}
	return epoch.Hash{}
}

// isSound reports that the node's documents are what its clock says, whether or not it hears a majority.
func (r *Replica) isSound() bool {
	_, behind := r.store.Behind()
	return r.catchup.Stage() == catchup.Joined && !r.members.Unread() && !r.members.ShutOut() && !r.cfg.Follow.leadsFrom(r.manifest) &&
		behind == nil && r.store.Failure() == nil && !r.damaged() && !r.losses.InDispute()
}
