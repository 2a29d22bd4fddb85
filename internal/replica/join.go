package replica

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A node with an empty disk knows nothing, not even what its own depot wrote yesterday.
// So it answers no client until it has caught up, which means that it has a neighbour for
// which all of these hold:
//
//  1. The neighbour has heard from a majority since this node started. Word of a new
//     epoch travels ahead of everything else on a link, so this node now knows of any
//     epoch that one of that majority knew of.
//  2. The neighbour is on the newest such epoch.
//  3. This node holds all that the neighbour held at that moment: see goals.go.
//
// It must also hold all of its own depot's changes that any other such neighbour held.
//
// Until then the node counts toward no majority. Otherwise two laggards and an empty
// disk could be three of five, and assure one another that they had missed nothing.
//
// One such neighbour is enough, and what comes later does not count. Otherwise a node would
// be kept out for as long as backlogs or new epochs went on coming. See journal 55.

// joinStage is how far a node has come from an empty disk. Once the roster has been read,
// it only moves forward.
type joinStage uint8

const (
	// catchingUp turns clients away.
	catchingUp joinStage = iota
	// waived serves on an operator's word, without having caught up. It is stale.
	waived
	// enlisting has caught up, and serves. It is stale until its place on the roster has
	// spread, so that the first epoch after it is current makes it a voter.
	enlisting
	// joined is every other node.
	joined
)

// caughtUp reports whether the node counts toward a majority, and may vote.
func (s joinStage) caughtUp() bool { return s >= enlisting }

// joining reports that the store still turns clients away for having been empty.
func (r *Replica) joining() bool {
	_, behind := r.store.Behind()
	return errors.Is(behind, store.ErrJoining)
}

// stageAtStart works out the stage from the disk. A waiver outlasts a restart, for as long as the
// node's own listing says that it is joining. It says so too if the node stopped just after catching up.
func (r *Replica) stageAtStart() joinStage {
	switch {
	case r.joining():
		return catchingUp
	case r.listing().Joining && r.store.WasWaived():
		return waived
	}
	return joined
}

// join moves the node on to its next stage, if it has earned that.
func (r *Replica) join() {
	switch r.stage {
	case catchingUp:
		r.askForGoals()
		if !r.knowsAVoter() {
			return
		}
		// The listing that records a waiver must be on disk before any client is let in.
		mayWaive := r.cfg.JoinWithoutMajority && r.announced() && r.listing().Joining
		if r.reachedGoal(true) {
			r.admitClients(enlisting)
		} else if mayWaive && r.reachedGoal(false) {
			r.admitClients(waived)
		}
	case waived:
		r.askForGoals()
		if r.vouchedFor() || r.reachedGoal(true) {
			r.enterStage(enlisting)
		}
	case enlisting:
		// One neighbour's word that it has the listing is all that this node will get.
		// The rest of the swarm is given a few hops' time to have it too.
		if !r.announced() {
			r.unlistedAt = r.host.Now()
		} else if r.host.Now().Sub(r.unlistedAt) >= listingSpread+r.mesh.RoundTrip() {
			r.enterStage(joined)
		}
	case joined:
	}
}

// knowsAVoter reports whether the roster says where any voter is. The first epoch's does
// not, and a node that restarted with that alone might never find the swarm again.
func (r *Replica) knowsAVoter() bool {
	hasAddress := func(v epoch.Voter) bool { return r.members.list.Find(v.Name).Addr != "" }
	return r.manifest != nil && slices.ContainsFunc(r.manifest.Voters, hasAddress)
}

func (r *Replica) admitClients(next joinStage) {
	if !r.chores.superblock.ready(r) || r.chores.dropping || r.damaged() {
		return
	}
	r.resumeStore(next == waived, func() { r.enterStage(next) })
}

// resumeStore has the store take clients again, once what was fetched for them is durable.
func (r *Replica) resumeStore(byWaiver bool, then func()) {
	r.chores.superblock.start(r, "let clients in", func(context.Context) error {
		if byWaiver {
			if err := r.store.NoteWaiver(); err != nil {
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

func (r *Replica) enterStage(next joinStage) {
	if next <= r.stage {
		panic("replica: a join went back a stage")
	}
	r.stage = next
}

// joinAlarm says what holds up a join, if that needs an operator.
func (r *Replica) joinAlarm() string {
	if r.stage == waived {
		return "this node joined without hearing from a majority, so it may lack committed writes, even its depot's own. " +
			"It stays stale until a majority of the other voters is in touch"
	}
	longEnough := r.host.Now().Sub(r.startedAt) > joinAlarmAfter
	if r.stage == catchingUp && longEnough && r.manifest != nil && !r.mesh.InMajority() {
		return "this node has an empty disk and cannot hear a majority of the voters, so it cannot tell what it lacks. " +
			"Bring them back; or, to serve stale answers meanwhile, restart it with --join-without-majority"
	}
	return ""
}
