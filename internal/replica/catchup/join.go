package catchup

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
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

// Stage is how far a node has come from an empty or old disk. It goes back only
// if the disk proves to be an old one: see olddisk.go.
type Stage uint8

const (
	// Joining turns clients away.
	Joining Stage = iota
	// Waived serves on an operator's word, without having caught up. It is stale.
	Waived
	// Enlisting has caught up, and serves. It is stale until its place on the roster has
	// spread, so that the first epoch after it is current makes it a voter.
	Enlisting
	// Joined is every other node.
	Joined
)

// entrance is the node's way into the swarm.
type entrance struct {
	stage            Stage
	joinBegan        time.Time
	blocked          stopwatch // runs while it is joining, and is not on its way to an epoch
	unlistedAt       time.Time // the last moment, while enlisting, that no neighbour had its listing
	startedWithEpoch bool
	metAnother       bool // since it started
	// shownOwn has what neighbours know of this depot's changes, for as long as the disk lacks any of that.
	shownOwn map[host.Link]shown
	// owed, unless it is nil, is all that the node needs in order to have joined again.
	owed clock.Vector
}

// stopwatch adds up the time for which something has held.
type stopwatch struct {
	total  time.Duration
	lastAt time.Time
}

func (s *stopwatch) note(holds bool, now time.Time) {
	if holds && !s.lastAt.IsZero() {
		s.total += now.Sub(s.lastAt)
	}
	s.lastAt = now
}

// CaughtUp reports whether the node counts toward a majority, and may vote.
func (s Stage) CaughtUp() bool { return s >= Enlisting }

// Stage is how far the node has come.
func (t *Tracker) Stage() Stage { return t.stage }

// TurnsClientsAway reports that the store still does so for having been empty or old.
func (t *Tracker) TurnsClientsAway() bool {
	_, behind := t.store.Behind()
	return errors.Is(behind, store.ErrJoining)
}

// beginAtStart works out the stage from the disk. A waiver outlasts a restart.
func (t *Tracker) beginAtStart() {
	_, manifest := t.store.Epoch()
	t.entrance = entrance{stage: Joined, joinBegan: t.startedAt, startedWithEpoch: manifest != nil, shownOwn: map[host.Link]shown{}}
	switch {
	case t.TurnsClientsAway():
		t.stage = Joining
	case t.store.Waived():
		t.stage = Waived
	}
	if t.startedWithEpoch { // otherwise it joins first in any case
		t.origin = t.cfg.Origin
	}
}

// beginJoin is for a node that has been serving.
func (t *Tracker) beginJoin() {
	t.doubt()
	t.stage, t.joinBegan, t.blocked = Joining, t.host.Now(), stopwatch{}
	t.proof.metAny, t.proof.metServing, t.proof.metProved = false, false, false
}

// join returns the stage that the node has earned.
func (t *Tracker) join() Stage {
	t.checkOwnWrites()
	t.blocked.note(t.stage == Joining && !t.facts.OnItsWay, t.host.Now())
	if !t.stage.CaughtUp() {
		t.askForAuthors()
	}
	switch t.stage {
	case Joining:
		return t.admission()
	case Waived:
		if t.facts.Vouched || t.hasCaughtUp() {
			return Enlisting
		}
	case Enlisting:
		t.enlist()
	case Joined:
	}
	return t.stage
}

// admission is the stage in which clients may come in, or Joining if they may not.
func (t *Tracker) admission() Stage {
	if !t.TurnsClientsAway() && !t.facts.Resuming {
		t.store.JoinAgain() // the end of a repair has crossed the first call
	}
	switch {
	case t.RestartedAsSoleVoter() && t.meantToBeAlone(): // nobody else has anything
		return Enlisting
	case t.facts.KnowsAVoter && t.hasCaughtUp():
		return Enlisting
	case !t.cfg.WithoutMajority:
	case t.startedWithEpoch && t.findsNobody(), t.facts.KnowsAVoter && t.proof.metServing && !t.mayLackOwn():
		return Waived
	}
	return Joining
}

// enlist waits for the node's listing to spread. One neighbour's word that it has the listing is all
// that this node will get. The rest of the swarm is given a few hops' time to have it too.
func (t *Tracker) enlist() {
	switch {
	case t.meantToBeAlone() && t.RestartedAsSoleVoter(): // there is nobody to tell
		t.Enter(Joined)
	case !t.facts.Announced:
		t.unlistedAt = t.host.Now()
	case t.since(t.unlistedAt) >= listingSpread+t.mesh.RoundTrip():
		t.Enter(Joined)
	}
}

// Enter moves on to a stage that [Tracker.Tick] has returned, once the store takes clients and has recorded whether it is waived.
func (t *Tracker) Enter(next Stage) {
	if next <= t.stage {
		panic("catchup: a join went back a stage")
	}
	t.stage = next
}

// findsNobody reports that the node has no neighbour to catch up with, as when it has forked. It gives the seeds, if there are any, time to answer.
func (t *Tracker) findsNobody() bool {
	onNewest := func(n mesh.Neighbour) bool { return n.Epoch == t.facts.Newest }
	waited := !t.mesh.ExpectsPeers() || t.since(t.startedAt) >= seedsAnswerWithin
	return waited && !slices.ContainsFunc(t.mesh.Neighbours(), onNewest)
}

// hasCaughtUp wants a neighbour in any case, since a sole voter's testimony is only its own word.
func (t *Tracker) hasCaughtUp() bool {
	attested := t.proof.metAny && t.facts.Newest == t.epoch && t.attested(t.joinBegan)
	repaid := t.owed != nil && t.store.Includes(t.owed)
	return (t.proof.metProved || attested || repaid) && !t.lacksShownWrites() && !t.mayLackOwn()
}

// joinAlarm says what holds up a join, if that needs an operator.
func (t *Tracker) joinAlarm() api.Alarm {
	if t.stage == Waived {
		return api.Alarm{Code: api.AlarmJoinedWithoutMajority, Text: "this node joined without hearing from a majority, so it may lack committed writes, even its depot's own. " +
			"It stays stale until a majority of the other voters is in touch"}
	}
	longEnough := t.blocked.total > AlarmAfter && !t.facts.OnItsWay // the epoch may bring all that it waits for
	if t.stage == Joining && longEnough && t.lacksShownWrites() {
		holder := t.shownOwn[slices.Min(slices.Collect(maps.Keys(t.shownOwn)))].by
		return api.Alarm{Code: api.AlarmJoinBlocked, Text: "this node has an empty or an old disk, and waits for writes of its depot's that " + holder + " knows of. If they are not coming, " +
			"see to that depot's alarms; or, to serve stale answers meanwhile, restart this node with --join-without-majority"}
	}
	if t.stage == Joining && longEnough && t.manifest != nil && !t.InMajority() {
		return api.Alarm{Code: api.AlarmJoinBlocked, Text: "this node has an empty or an old disk, and cannot hear a majority of the voters, so it cannot tell what it lacks. " +
			"Bring them back; or, to serve stale answers meanwhile, restart it with --join-without-majority"}
	}
	if t.stage == Joining && longEnough && t.proof.metProved && t.mayLackOwn() {
		return api.Alarm{Code: api.AlarmJoinBlocked, Text: "this node has an empty or an old disk, and waits for writes that have yet to leave another depot, and may be its own depot's. " +
			"See to the link of the depot whose writes are late"}
	}
	return api.Alarm{}
}
