package replica

import (
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// A node that must prove that it has caught up asks its neighbours what they hold, and what
// that is worth. Each answer is a goal, and adds to the node's [proof] once the node holds
// the same. It does not go by what a neighbour says in live sync, because the neighbour may
// have been as far behind as itself at the time.

// standing is what a neighbour's holdings are worth.
type standing uint8

const (
	// refusing is a node that turns its own clients away.
	refusing standing = iota
	// unproved serves, but may have missed anything.
	unproved
	// proved has caught up since it last regained a majority, though it is behind again.
	proved
	// level is proved, and knows of little that it lacks.
	level
)

// goal is what one neighbour held when it was asked.
type goal struct {
	question
	standing standing
	epoch    uint64       // the number of the neighbour's
	changes  clock.Vector // those beyond that epoch's cut
	// offers is what its own neighbours have beyond that. Only a joining node is told.
	offers clock.Vector
	// witnesses, by seat, are those of the neighbour's [proof].
	witnesses []witness
}

// pursuit is the questioning of one neighbour.
type pursuit struct {
	askedAt time.Time
	// askedCurrent says that the neighbour was current at the time.
	askedCurrent bool
	// goal is nil until an answer has come. It is wanted until it has been reached.
	goal   *goal
	wanted bool
	// awaited says that the last question has had no answer.
	awaited bool
}

// askForGoals asks the neighbours on the newest epoch. A neighbour is asked again once its goal has
// proved too little; and now and then before that, since it may have lost changes.
func (r *Replica) askForGoals() {
	now, newest := r.host.Now(), r.newest()
	pause := min(max(now.Sub(r.proof.gainedAt)/4, minGoalPause), askGoalEvery)
	for _, n := range r.mesh.Neighbours() {
		if n.Epoch != newest || newest.Number == 0 {
			continue
		}
		p := r.proof.pursuits[n.Link]
		if p == nil {
			p = &pursuit{}
			r.proof.pursuits[n.Link] = p
		}
		waited, current := now.Sub(p.askedAt), n.State == api.StateCurrent
		idle := !p.awaited && !p.wanted
		if waited >= askGoalEvery || idle && waited >= pause || current && !p.askedCurrent {
			p.askedAt, p.askedCurrent, p.awaited = now, current, true
			r.sendJoin(n.Link, r.questionFor(n, now).encode())
		}
	}
}

func (r *Replica) questionFor(n mesh.Neighbour, now time.Time) question {
	return question{asked: now.Sub(r.startedAt), joining: !r.stage.caughtUp(), afterMajority: n.HeardMajority.After(r.joinBegan)}
}

func (r *Replica) sendJoin(link host.Link, body []byte) {
	r.host.Send(link, host.Frame{Topic: host.TopicJoin, Body: body})
}

func (r *Replica) receiveJoin(link host.Link, body []byte) error {
	m, err := decodeJoin(body)
	if err != nil {
		return fmt.Errorf("read join frame: %w", err)
	}
	switch m := m.(type) {
	case question:
		r.answerGoal(link, m)
	case goal:
		if p := r.proof.pursuits[link]; p != nil {
			p.answered(m, r.epoch.Number)
		}
	case ownWrites:
		r.shownOwn[link] = clock.Vector(m)
		r.checkOwnWrites()
	}
	return nil
}

// answered takes in an answer, for a node on the epoch of that number. A goal rises only if the
// new one is worth more, or a node might chase a busy neighbour for ever.
func (p *pursuit) answered(got goal, on uint64) {
	p.awaited = false
	g := p.goal
	switch {
	case !p.wanted, got.standing > g.standing, got.afterMajority && !g.afterMajority, g.epoch < min(on, got.epoch):
		p.goal, p.wanted = &got, true
	case g.epoch == got.epoch:
		// It falls if the neighbour has lost changes, which may then be nowhere.
		g.standing, g.offers = got.standing, got.offers
		for writer, seq := range g.changes {
			g.changes[writer] = min(seq, got.changes[writer])
		}
	}
}

// answerGoal says what this node holds.
func (r *Replica) answerGoal(link host.Link, q question) {
	if r.manifest == nil {
		return
	}
	r.showOwnWrites(link)
	g := goal{question: q, standing: r.standing(), epoch: r.epoch.Number, changes: r.store.Clock().Beyond(r.manifest.Cut)}
	if q.joining {
		g.offers = r.relay.Offers()
	}
	if g.standing < level {
		g.witnesses = r.witnesses()
	}
	r.sendJoin(link, g.encode())
}

func (r *Replica) standing() standing {
	r.reviewProof()
	_, behind := r.store.Behind()
	switch {
	case behind != nil:
		return refusing
	case !r.proof.holds || r.proof.fading || !r.stage.caughtUp():
		return unproved
	case !r.upToDate() || r.newest() != r.epoch:
		return proved
	}
	return level
}

// reachGoals adds to the proof whatever goals the node has reached.
func (r *Replica) reachGoals() {
	var held clock.Vector
	for _, n := range r.mesh.Neighbours() {
		p := r.proof.pursuits[n.Link]
		if p == nil || !p.wanted || p.goal.epoch > r.epoch.Number {
			continue
		}
		if held == nil {
			held = r.store.Clock()
		}
		if held.Includes(p.goal.changes) {
			p.wanted = false
			r.reached(*p.goal)
		}
	}
}

// mayLackOwn reports whether any goal has changes of this depot's that the node lacks.
// The neighbour that it is level with may have few of them. A writer whose name has yet to
// arrive may be this depot's.
func (r *Replica) mayLackOwn() bool {
	known := clock.Vector{}
	for _, p := range r.proof.pursuits {
		if p.goal != nil {
			known.Merge(p.goal.changes)
			known.Merge(p.goal.offers)
		}
	}
	lacking := known.Beyond(r.store.Clock())
	mayBeOwn := func(name string) bool { return name == "" || name == r.cfg.Store.Name }
	return len(r.writtenBy(lacking, mayBeOwn)) > 0
}

// writtenBy is the part of a clock whose writers belong to depots that match. A name that cannot be read is "".
func (r *Replica) writtenBy(c clock.Vector, matches func(depot string) bool) clock.Vector {
	nameOf := func(clock.WriterID) (string, error) { return "", nil }
	if v, err := r.store.RawView(); err == nil {
		defer v.Close()
		nameOf = v.NodeOf
	}
	part := clock.Vector{}
	for _, d := range c.Dots() {
		if name, _ := nameOf(d.Writer); matches(name) {
			part.Raise(d)
		}
	}
	return part
}
