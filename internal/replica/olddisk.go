package replica

import (
	"maps"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// A node that is started on a plain copy of its folder may look to itself like one that has restarted, or one that has been
// moved: see origin.go. Only other nodes can tell it what it lacks, so until it has met one it serves, marked stale.

// showOwnWrites tells a neighbour what this node knows of the changes of that neighbour's depot.
func (r *Replica) showOwnWrites(link host.Link) {
	known := r.store.Clock()
	known.Merge(r.relay.Offers())
	peer := r.links[link].Name
	own := r.writtenBy(known, func(name string) bool { return name == peer })
	r.sendJoin(link, ownWrites(own).encode()) // even if there are none, since it replaces what was shown before
}

// lacksShownWrites reports whether a neighbour has shown changes of this depot's that the disk lacks.
// Those that damage has taken are another matter: see losses.go. So are those of this start, which
// can only be writes that the disk refused, and that a copy of it has handed to the swarm.
func (r *Replica) lacksShownWrites() bool {
	if len(r.shownOwn) == 0 {
		return false
	}
	held, explained := r.store.Clock(), r.store.WritersSinceStart()
	for _, loss := range r.store.Losses() {
		explained = append(explained, loss.Writer)
	}
	maps.DeleteFunc(r.shownOwn, func(_ host.Link, shown clock.Vector) bool {
		for _, writer := range explained {
			delete(shown, writer)
		}
		return held.Includes(shown)
	})
	return len(r.shownOwn) > 0
}

// checkOwnWrites has a node join again, once it knows that its disk is an old one.
func (r *Replica) checkOwnWrites() {
	if _, behind := r.store.Behind(); behind != nil || !r.stage.caughtUp() || !r.lacksShownWrites() {
		return
	}
	r.log.Warn("a neighbour has writes of this depot's that this disk lacks, so the disk is an old copy. It turns clients away until it has caught up")
	r.owed = nil
	if r.proof.everHeld {
		// A majority has already had its say, so these are all that it lacks: some depot has
		// been cut off with them. To want a majority again might keep clients out for hours.
		r.owed = clock.Vector{}
		for _, shown := range r.shownOwn {
			r.owed.Merge(shown)
		}
	}
	r.store.JoinAgain()
	r.beginJoin()
	r.updateState()
}

// inMajority reports whether the node hears a majority of the voters, and can trust its list of them.
func (r *Replica) inMajority() bool { return r.mesh.InMajority() && !r.mayBeOutgrown() }

// mayBeOutgrown reports that this node is its epoch's only voter, has restarted since, and has yet to meet
// any of the nodes that it knows or has been told of. Its disk may be an old copy, which the swarm has
// left behind, and no quorum rule can guard a vote of one.
func (r *Replica) mayBeOutgrown() bool {
	return r.restartedAsSoleVoter() && !r.metAnother && !r.vouchedFor() && !r.meantToBeAlone()
}

func (r *Replica) restartedAsSoleVoter() bool {
	m := r.manifest
	return m != nil && len(m.Voters) == 1 && m.Voters[0].Name == r.cfg.Store.Name && m.Voters[0].Writer != r.cfg.Store.Writer
}

// mayHaveASuccessor reports that a sole voter cannot yet rule out an epoch that its disk has forgotten. To have
// met other nodes is not enough, for those may have missed that epoch too: see rollcall.go.
func (r *Replica) mayHaveASuccessor() bool {
	if !r.restartedAsSoleVoter() {
		return false
	}
	learningOfMembers := r.metAnother && (r.members.changed.Load() || r.members.read.running)
	return !r.inMajority() || r.origin.is == Copied || learningOfMembers || len(r.absentees()) > 0
}

// meantToBeAlone reports that the node has met no other, and that neither the roster nor the settings speak of any.
func (r *Replica) meantToBeAlone() bool {
	return !r.metAnother && r.isOnlyDepot() && !r.mesh.ExpectsPeers()
}

// meet greets a neighbour that is new, or on a new epoch. The mesh has by now taken in its word of the newest epoch.
func (r *Replica) meet(n mesh.Neighbour) {
	r.metAnother = true
	if n.Epoch.Number > 0 {
		r.roll.meet(n.Name)
	}
	r.showOwnWrites(n.Link)
}

func (r *Replica) outgrownAlarm() string {
	if !r.mayBeOutgrown() || r.stage != joined || r.host.Now().Sub(r.startedAt) <= joinAlarmAfter {
		return ""
	}
	cure := "Mend its link"
	if r.isOnlyDepot() {
		cure = "If it is meant to be the only depot, take every peer out of its settings, and restart it. If not, mend its link"
	}
	return "this node is the only voter that it knows of, and has met no other node since it started. If its disk is an old copy, the swarm may have " +
		"gone on without it, so it is stale and makes no epoch. " + cure + "; or, if its disk was never restored, run: tideline members vouch " + r.cfg.Store.Name
}
