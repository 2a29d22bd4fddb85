package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A node with an empty or old disk does not know what its own depot wrote yesterday.
// So it answers no client until it has caught up, which means that it has a neighbour for
// which all of these hold:
//
//  1. The neighbour has heard from a majority since this node began to join. Word of a new
//     epoch travels ahead of everything else on a link, so this node now knows of any
//     epoch that one of that majority knew of.
//  2. The neighbour is on the newest such epoch, and has a [proof] that it has caught up itself.
//  3. This node holds all that the neighbour held at that moment: see goals.go.
//
// The voters' testimony does as well as such a neighbour. Either way the node must also hold
// all of its own depot's changes that any neighbour knows of.
//
// Until then the node counts toward no majority. Otherwise two laggards and an empty
// disk could be three of five, and assure one another that they had missed nothing.
//
// One such neighbour is enough, and what comes later does not count. Otherwise a node would
// be kept out for as long as backlogs or new epochs went on coming. See journal 55.

// joinStage is how far a node has come from an empty or old disk. It goes back only
// if the disk proves to be an old one: see olddisk.go.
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

// entrance is the node's way into the swarm.
type entrance struct {
	stage            joinStage
	joinBegan        time.Time
	unlistedAt       time.Time // the last moment, while enlisting, that no neighbour had its listing
	startedWithEpoch bool
	metAnother       bool // since it started
	// shownOwn has what neighbours know of this depot's changes, for as long as the disk lacks any of that.
	shownOwn map[host.Link]clock.Vector
	// owed, unless it is nil, is all that the node needs in order to have joined again.
	owed clock.Vector
}

// caughtUp reports whether the node counts toward a majority, and may vote.
func (s joinStage) caughtUp() bool { return s >= enlisting }

// joining reports that the store still turns clients away for having been empty or old.
func (r *Replica) joining() bool {
	_, behind := r.store.Behind()
	return errors.Is(behind, store.ErrJoining)
}

// stageAtStart works out the stage from the disk. A waiver outlasts a restart.
func (r *Replica) stageAtStart() joinStage {
	switch {
	case r.joining():
		return catchingUp
	case r.store.Waived():
		return waived
	}
	return joined
}

// beginJoin is for a node that has been serving.
func (r *Replica) beginJoin() {
	r.doubt()
	r.stage, r.joinBegan = catchingUp, r.host.Now()
	r.proof.metAny, r.proof.metServing, r.proof.metProved = false, false, false
}

// join moves the node on to its next stage, if it has earned that.
func (r *Replica) join() {
	r.checkOwnWrites()
	switch r.stage {
	case catchingUp:
		r.catchUp()
	case waived:
		if (r.vouchedFor() || r.hasCaughtUp()) && r.chores.superblock.ready(r) {
			r.chores.superblock.start(r, "end a waiver", func(context.Context) error { return r.store.SetWaived(false) }, func(err error) {
				if err == nil {
					r.enterStage(enlisting)
				}
			})
		}
	case enlisting:
		// One neighbour's word that it has the listing is all that this node will get.
		// The rest of the swarm is given a few hops' time to have it too.
		if r.meantToBeAlone() && r.restartedAsSoleVoter() {
			r.enterStage(joined) // there is nobody to tell
		} else if !r.announced() {
			r.unlistedAt = r.host.Now()
		} else if r.host.Now().Sub(r.unlistedAt) >= listingSpread+r.mesh.RoundTrip() {
			r.enterStage(joined)
		}
	case joined:
	}
}

// catchUp lets clients in, if it is time.
func (r *Replica) catchUp() {
	if !r.joining() && !r.chores.superblock.running {
		r.store.JoinAgain() // the end of a repair has crossed the first call
	}
	switch {
	case r.restartedAsSoleVoter() && r.meantToBeAlone():
		r.admitClients(enlisting) // nobody else has anything
	case r.knowsAVoter() && r.hasCaughtUp():
		r.admitClients(enlisting)
	case !r.cfg.JoinWithoutMajority:
	case r.startedWithEpoch && r.findsNobody(), r.knowsAVoter() && r.proof.metServing && !r.mayLackOwn():
		r.admitClients(waived)
	}
}

// findsNobody reports that the node has no neighbour to catch up with, as when it has forked. It gives the seeds, if there are any, time to answer.
func (r *Replica) findsNobody() bool {
	onNewest := func(n mesh.Neighbour) bool { return n.Epoch == r.newest() }
	waited := !r.mesh.ExpectsPeers() || r.host.Now().Sub(r.startedAt) >= seedsAnswerWithin
	return waited && !slices.ContainsFunc(r.mesh.Neighbours(), onNewest)
}

// hasCaughtUp wants a neighbour in any case, since a sole voter's testimony is only its own word.
func (r *Replica) hasCaughtUp() bool {
	attested := r.proof.metAny && r.newest() == r.epoch && r.attested(r.joinBegan)
	repaid := r.owed != nil && r.store.Clock().Includes(r.owed)
	return (r.proof.metProved || attested || repaid) && !r.lacksShownWrites() && !r.mayLackOwn()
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
	longEnough := r.host.Now().Sub(r.joinBegan) > joinAlarmAfter
	if r.stage == catchingUp && longEnough && r.lacksShownWrites() {
		holder := r.links[slices.Min(slices.Collect(maps.Keys(r.shownOwn)))].Name
		return "this node has an empty or an old disk, and waits for writes of its depot's that " + holder + " knows of. If they are not coming, " +
			"see to that depot's alarms; or, to serve stale answers meanwhile, restart this node with --join-without-majority"
	}
	if r.stage == catchingUp && longEnough && r.manifest != nil && !r.inMajority() {
		return "this node has an empty or an old disk, and cannot hear a majority of the voters, so it cannot tell what it lacks. " +
			"Bring them back; or, to serve stale answers meanwhile, restart it with --join-without-majority"
	}
	return ""
}
