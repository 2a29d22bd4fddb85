package replica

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
	// holds says that it has a proof, and everHeld that it has had one since it started.
	holds, everHeld bool
	// fading is the mesh's word that the majority is about to be lost. If it then is not, the outage was too short to
	// make the node stale, and it is excused. But it hands on no proof till it has a new one, since a neighbour may have noticed.
	fading, excused bool
	// dammed says that it was lost only for want of the flow. The node still proposes epochs: were all
	// the depots behind a hub that lags, nobody else would, and history would pile up when there is least room for it.
	dammed bool
	// testimony has an element for each of the epoch's voters. It stays true when the moment moves.
	testimony []testimony
	gainedAt  time.Time // when it last came nearer

	pursuits map[host.Link]*pursuit
	// rollCall is whether all the voters are in touch.
	rollCall finding
	// majorityRegained is the mesh's, as last seen.
	majorityRegained time.Time

	// These say what goals have been reached since the node began to join: any at all, one of
	// a neighbour that serves, and one that lets it in.
	metAny, metServing, metProved bool
}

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
func (r *Replica) doubt() {
	now := r.host.Now()
	r.proof.holds, r.proof.excused, r.proof.dammed = false, false, false
	r.proof.since, r.proof.gainedAt = now, now
	if r.stage.caughtUp() { // a joining node's goals stay good, or fast epochs could keep it out for ever
		clear(r.proof.pursuits)
	}
}

// reviewProof ends a proof that may have been overtaken.
func (r *Replica) reviewProof() {
	if regained := r.mesh.MajorityRegained(); regained != r.proof.majorityRegained {
		r.proof.majorityRegained = regained
		r.relay.Doubt()
		r.doubt()
	}
	if r.proof.letsItBeFresh() && !r.provable() {
		r.doubt()
		r.proof.dammed = r.inMajority() && !r.mesh.MajorityFlows()
	}
	fading := r.mesh.MajorityFading()
	if r.proof.fading && !fading && r.proof.letsItBeFresh() {
		r.doubt()
		r.proof.excused = true
	}
	r.proof.fading = fading
}

func (p *proof) letsItBeFresh() bool { return p.holds || p.excused }

// provable reports that the node hears a majority, by ways that changes can take too, and has not lost what it held.
func (r *Replica) provable() bool {
	_, behind := r.store.Behind()
	return r.inMajority() && r.mesh.MajorityFlows() && !errors.Is(behind, store.ErrRepairing)
}

// prove works toward a proof, for a node that lacks one.
func (r *Replica) prove() {
	r.reviewProof()
	if r.proof.holds && r.stage.caughtUp() {
		return
	}
	// Without a majority, questions can help only a joining node, or those that ask on its behalf.
	if r.inMajority() || !r.stage.caughtUp() || r.allVotersInTouch() {
		r.askForGoals()
	}
	r.reachGoals()
	if r.provable() && r.attested(r.proof.since) {
		r.proof.holds = true
	}
	r.proof.everHeld = r.proof.everHeld || r.proof.holds
}

// reached draws the consequences of holding all of a goal.
func (r *Replica) reached(g goal) {
	p := &r.proof
	askedAt := r.startedAt.Add(g.asked)
	if g.joining && askedAt.After(r.joinBegan) {
		p.metAny = true
		p.metServing = p.metServing || g.standing >= unproved
		p.metProved = p.metProved || g.standing >= proved && g.afterMajority
	}
	// A neighbour may have been cut off before this node started, and have yet to notice.
	if g.standing == level && askedAt.After(p.since) && (p.everHeld || g.afterMajority) && r.provable() {
		p.holds = true
	}
	if g.epoch != r.epoch.Number || len(g.witnesses) != len(p.testimony) {
		return
	}
	for seat, w := range g.witnesses {
		// The answer was made after the question, so this can only make the testimony seem older than it is.
		t, at := &p.testimony[seat], askedAt.Add(-w.age)
		if w.worth == unheard || !at.After(t.at) {
			continue
		}
		if t.at.Before(p.since) && !at.Before(p.since) {
			p.gainedAt = r.host.Now()
		}
		*t = testimony{w.worth, at}
	}
}

// testify renews this node's own testimony, if it is a voter.
func (r *Replica) testify() {
	seat := epoch.Seat(r.manifest.Voters, r.cfg.Store.Name)
	if seat < 0 {
		return
	}
	t := testimony{whole, r.host.Now()}
	if _, behind := r.store.Behind(); behind != nil || !r.stage.caughtUp() || r.origin.is != Original {
		t.worth = partial
	}
	r.proof.testimony[seat] = t
}

// witnesses is the testimony that this node can pass on.
func (r *Replica) witnesses() []witness {
	r.testify()
	now := r.host.Now()
	list := make([]witness, len(r.proof.testimony))
	for seat, t := range r.proof.testimony {
		if t.worth != unheard {
			list[seat] = witness{t.worth, now.Sub(t.at)}
		}
	}
	return list
}

// attested reports whether enough voters have testified since a moment.
func (r *Replica) attested(since time.Time) bool {
	if r.manifest == nil {
		return false
	}
	r.testify()
	var count [whole + 1]int
	for _, t := range r.proof.testimony {
		if !t.at.Before(since) {
			count[t.worth]++
		}
	}
	voters := len(r.proof.testimony)
	return 2*count[whole] > voters || count[whole]+count[partial] == voters
}

// allVotersInTouch goes by the mesh's gossip, which may be some seconds old.
func (r *Replica) allVotersInTouch() bool {
	if now := r.host.Now(); r.manifest != nil && now.Sub(r.proof.rollCall.at) >= rollCallEvery {
		present := r.mesh.Presence()
		present = slices.DeleteFunc(present, func(p mesh.Presence) bool { return !p.InTouch || epoch.Seat(r.manifest.Voters, p.Name) < 0 })
		r.proof.rollCall = finding{at: now, holds: len(present) == len(r.manifest.Voters)}
	}
	return r.proof.rollCall.holds
}

// finding is the last answer to a question that is too costly to ask at every tick.
type finding struct {
	at    time.Time
	holds bool
}
