package catchup

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// proof is a node's reason to believe that it has missed nothing. Being level with its neighbours
// is none, for they may have been cut off with it. So whenever the node starts, regains a majority
// or fetches an epoch, it is stale until it has come to hold one of these:
//
//   - All that a neighbour held after that moment, if that neighbour had a proof itself, and was not behind.
//     For a node's first proof, the neighbour must also have heard from a majority since the node started.
//   - All that each of a majority of the voters held after that moment. This is for when nobody has a
//     proof, as after a split with no majority. The voters may be many hops away, so each node passes
//     on their testimony with its own goal, which includes what they held.
//
// An empty or old disk counts toward no majority. But once every voter has testified, there is nothing
// more to be learned, so that will do too.
type proof struct {
	since time.Time // the moment
	state proofState
	// everHeld says that the node has had a proof since it started.
	everHeld bool
	// fading is the mesh's word that the majority is about to be lost.
	fading bool
	// testimony has an element for each of the epoch's voters. It stays true when the moment moves.
	testimony []testimony
	gainedAt  time.Time // when it last came nearer

	pursuits map[host.Link]*pursuit
	// allInTouch is whether all the voters were in touch at countedAt.
	allInTouch bool
	countedAt  time.Time
	// majorityRegained is the mesh's, as last seen.
	majorityRegained time.Time

	// These say what goals have been reached since the node began to join: any at all, one of
	// a neighbour that serves, and one that lets it in.
	metAny, metServing, metProved bool
}

// proofState is where the search for a [proof] stands. A goal or the voters' testimony leads from any state to held,
// and [Tracker.doubt] leads back.
type proofState uint8

const (
	// wanting is stale.
	wanting proofState = iota
	// starved is stale too, but lost its proof only for want of the flow. It still proposes epochs: were all the
	// depots behind a hub that lags, nobody else would, and history would pile up when there is least room for it.
	starved
	// excused nearly lost its majority. The outage was too short to make it stale, but it
	// hands on no proof till it has a new one, since a neighbour may have noticed.
	excused
	held
)

func (s proofState) letsItBeFresh() bool { return s >= excused }

// Proved reports whether the node has a proof.
func (t *Tracker) Proved() bool { return t.proof.state == held }

// testimony says that this node holds all that some voter did at a moment.
type testimony struct {
	worth worth
	at    time.Time
}

type worth uint8

const (
	unheard worth = iota
	partial       // the voter was making up for an empty, old or damaged disk
	whole
)

// doubt ends the proof, and wants the next to be about the present.
func (t *Tracker) doubt() {
	now := t.host.Now()
	t.proof.state = wanting
	t.proof.since, t.proof.gainedAt = now, now
	if t.stage.CaughtUp() { // a joining node's goals stay good, or fast epochs could keep it out for ever
		clear(t.proof.pursuits)
	}
}

// reviewProof ends a proof that may have been overtaken.
func (t *Tracker) reviewProof() {
	if regained := t.mesh.MajorityRegained(); regained != t.proof.majorityRegained {
		t.proof.majorityRegained = regained
		t.relay.Doubt()
		t.lag.compareAfresh()
		t.doubt()
	}
	if t.proof.state.letsItBeFresh() && !t.provable() {
		t.doubt()
		if t.InMajority() && !t.mesh.MajorityFlows() {
			t.proof.state = starved
		}
	}
	fading := t.mesh.MajorityFading()
	if t.proof.fading && !fading && t.proof.state.letsItBeFresh() {
		t.doubt()
		t.proof.state = excused
	}
	t.proof.fading = fading
}

// provable reports that the node hears a majority, by ways that changes can take too, and has not lost what it held.
func (t *Tracker) provable() bool {
	_, behind := t.store.Behind()
	return t.InMajority() && t.mesh.MajorityFlows() && !errors.Is(behind, store.ErrRepairing)
}

// Prove works toward a proof, for a node that lacks one.
func (t *Tracker) Prove() {
	t.reviewProof()
	if t.Proved() && t.stage.CaughtUp() {
		return
	}
	// Without a majority, questions can help only a joining node, or those that ask on its behalf.
	if t.InMajority() || !t.stage.CaughtUp() || t.allVotersInTouch() {
		t.askForGoals()
	}
	t.reachGoals()
	if t.provable() && t.attested(t.proof.since) {
		t.proof.state = held
	}
	t.proof.everHeld = t.proof.everHeld || t.Proved()
}

// reached draws the consequences of holding all of a goal.
func (t *Tracker) reached(g goal) {
	p := &t.proof
	askedAt := t.startedAt.Add(g.asked)
	if g.joining && askedAt.After(t.joinBegan) {
		p.metAny = true
		p.metServing = p.metServing || g.grade >= unproved
		p.metProved = p.metProved || g.grade >= proved && g.afterMajority
	}
	// A neighbour may have been cut off before this node started, and have yet to notice.
	if g.grade == level && askedAt.After(p.since) && (p.everHeld || g.afterMajority) && t.provable() {
		p.state = held
	}
	if g.epoch != t.epoch.Number || len(g.witnesses) != len(p.testimony) {
		return
	}
	for seat, w := range g.witnesses {
		// The answer was made after the question, so this can only make the testimony seem older than it is.
		known, at := &p.testimony[seat], askedAt.Add(-w.age)
		if w.worth == unheard || !at.After(known.at) {
			continue
		}
		if known.at.Before(p.since) && !at.Before(p.since) {
			p.gainedAt = t.host.Now()
		}
		*known = testimony{w.worth, at}
	}
}

// testify renews this node's own testimony, if it is a voter.
func (t *Tracker) testify() {
	seat := epoch.Seat(t.manifest.Voters, t.cfg.Self.Name)
	if seat < 0 || t.AwaitsAVouch() {
		return
	}
	known := testimony{whole, t.host.Now()}
	if !t.Whole() {
		known.worth = partial
	}
	t.proof.testimony[seat] = known
}

// Whole reports that the node is not making up for an empty, old or damaged disk, so that its word counts toward a majority.
func (t *Tracker) Whole() bool {
	_, behind := t.store.Behind()
	return behind == nil && t.stage.CaughtUp() && t.origin == Original
}

// witnesses is the testimony that this node can pass on.
func (t *Tracker) witnesses() []witness {
	t.testify()
	now := t.host.Now()
	list := make([]witness, len(t.proof.testimony))
	for seat, known := range t.proof.testimony {
		if known.worth != unheard {
			list[seat] = witness{known.worth, now.Sub(known.at)}
		}
	}
	return list
}

// attested reports whether enough voters have testified since a moment.
func (t *Tracker) attested(since time.Time) bool {
	if t.manifest == nil {
		return false
	}
	t.testify()
	var count [whole + 1]int
	for _, known := range t.proof.testimony {
		if !known.at.Before(since) {
			count[known.worth]++
		}
	}
	voters := len(t.proof.testimony)
	return 2*count[whole] > voters || count[whole]+count[partial] == voters
}

// allVotersInTouch goes by the mesh's gossip, which may be some seconds old.
func (t *Tracker) allVotersInTouch() bool {
	if now := t.host.Now(); t.manifest != nil && now.Sub(t.proof.countedAt) >= countVotersEvery {
		present := t.mesh.Presence()
		present = slices.DeleteFunc(present, func(p mesh.Presence) bool { return !p.InTouch || epoch.Seat(t.manifest.Voters, p.Name) < 0 })
		t.proof.countedAt = now
		t.proof.allInTouch = len(present) == len(t.manifest.Voters)
	}
	return t.proof.allInTouch
}
