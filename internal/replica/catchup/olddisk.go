package catchup

import (
	"maps"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A node that is started on a plain copy of its folder may look to itself like one that has restarted, or one that has been
// moved: see origin.go. Only other nodes can tell it what it lacks, so until it has met one it serves, marked stale.

// shown is what a depot knows of this one's changes.
type shown struct {
	by      string
	changes clock.Vector
}

// showOwnWrites tells a neighbour what this node knows of the changes of that neighbour's depot.
func (t *Tracker) showOwnWrites(link host.Link, depot string) {
	t.send(link, ownWrites(t.KnownWritesOf(depot)).encode()) // even if there are none, since it replaces what was shown before
}

// KnownWritesOf is the last change that this node holds, or has been offered, of each of a depot's writers.
func (t *Tracker) KnownWritesOf(depot string) clock.Vector {
	known, offers := clock.Vector{}, t.relay.Offers()
	for _, w := range t.store.WritersNamed(depot) {
		known.Raise(clock.Dot{Writer: w, Seq: max(t.store.Seq(w), offers[w])})
	}
	return known
}

// MayLack lists the depot's own writers of which a disk may lack changes without being an old one. Damage may have taken
// some. Those of this start can only be writes that the disk refused, and that a copy of it has handed to the swarm.
func MayLack(s *store.Store) []clock.WriterID {
	writers := s.WritersSinceStart()
	for _, loss := range s.Repairs.Losses() {
		writers = append(writers, loss.Writer)
	}
	return writers
}

// lacksShownWrites reports whether a neighbour has shown changes of this depot's that the disk lacks.
func (t *Tracker) lacksShownWrites() bool {
	if len(t.shownOwn) == 0 {
		return false
	}
	have, explained := t.store.Clock(), MayLack(t.store)
	maps.DeleteFunc(t.shownOwn, func(_ host.Link, s shown) bool {
		for _, writer := range explained {
			delete(s.changes, writer)
		}
		return have.Includes(s.changes)
	})
	return len(t.shownOwn) > 0
}

// checkOwnWrites has a node join again, once it knows that its disk is an old one.
func (t *Tracker) checkOwnWrites() {
	if _, behind := t.store.Behind(); behind != nil || !t.stage.CaughtUp() || !t.lacksShownWrites() {
		return
	}
	t.cfg.Log.Warn("a neighbour has writes of this depot's that this disk lacks, so the disk is an old copy. It turns clients away until it has caught up")
	t.owed = nil
	if t.proof.everHeld {
		// A majority has already had its say, so these are all that it lacks: some depot has
		// been cut off with them. To want a majority again might keep clients out for hours.
		t.owed = clock.Vector{}
		for _, s := range t.shownOwn {
			t.owed.Merge(s.changes)
		}
	}
	t.store.JoinAgain()
	t.beginJoin()
}

// InMajority reports whether the node hears a majority of the voters, and can trust its list of them.
func (t *Tracker) InMajority() bool { return t.mesh.InMajority() && !t.MayBeOutgrown() }

// MayBeOutgrown reports that this node is its epoch's only voter, has restarted since, and has yet to meet
// any of the nodes that it knows or has been told of. Its disk may be an old copy, which the swarm has
// left behind, and no quorum rule can guard a vote of one. After a reboot, or on a copy that has leaves, to meet a node is not enough.
func (t *Tracker) MayBeOutgrown() bool {
	unheard := !t.metAnother && !t.meantToBeAlone() || t.facts.LeavesUnheard && t.stage != Joining || t.AwaitsAVouch()
	return t.RestartedAsSoleVoter() && (unheard && !t.facts.Vouched || t.facts.LeafAhead)
}

// MetAnother reports whether the node has had a neighbour since it started.
func (t *Tracker) MetAnother() bool { return t.metAnother }

// RestartedAsSoleVoter reports that the epoch's only voter is this depot, under an earlier writer.
func (t *Tracker) RestartedAsSoleVoter() bool {
	m := t.manifest
	return m != nil && len(m.Voters) == 1 && m.Voters[0].Name == t.cfg.Self.Name && m.Voters[0].Writer != t.cfg.Self.Writer
}

// meantToBeAlone reports that the node has met no other, and that neither the roster nor the settings speak of any.
func (t *Tracker) meantToBeAlone() bool {
	return !t.metAnother && t.facts.OnlyDepot && !t.mesh.ExpectsPeers()
}

func (t *Tracker) outgrownAlarm() api.Alarm {
	if !t.MayBeOutgrown() || t.AwaitsAVouch() || t.facts.LeafAhead || t.stage != Joined || t.since(t.startedAt) <= AlarmAfter {
		return api.Alarm{}
	}
	if t.facts.LeavesUnheard {
		return api.Alarm{Code: api.AlarmSoleVoterAlone, Text: "this node is the only voter, its data folder is a copy, and some of its leaves have not linked since it started. They may have a later epoch, " +
			"so it is stale. Bring them back, or remove them; or, if the copy was made after this depot last ran, run: tideline members vouch " + t.cfg.Self.Name}
	}
	cure := "Mend its link"
	if t.facts.OnlyDepot {
		cure = "If it is meant to be the only depot, take every peer out of its settings, and restart it. If not, mend its link"
	}
	return api.Alarm{Code: api.AlarmSoleVoterAlone, Text: "this node is the only voter that it knows of, and has met no other node since it started. If its disk is an old copy, the swarm may have " +
		"gone on without it, so it is stale and makes no epoch. " + cure + "; or, if its disk was never restored, run: tideline members vouch " + t.cfg.Self.Name}
}
