package catchup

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

// grade is what a neighbour's holdings are worth.
type grade uint8

const (
	// refusing is a node that turns its own clients away.
	refusing grade = iota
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
	grade   grade
	epoch   uint64       // the number of the neighbour's
	changes clock.Vector // those beyond that epoch's cut
	// offers is what its own neighbours have beyond that, and may be the asker's depot's. Only a joining node is told.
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
func (t *Tracker) askForGoals() {
	now, newest := t.host.Now(), t.facts.Newest
	pause := min(max(now.Sub(t.proof.gainedAt)/4, minGoalPause), askGoalEvery)
	for _, n := range t.mesh.Neighbours() {
		if n.Epoch != newest || newest.Number == 0 {
			continue
		}
		p := t.proof.pursuits[n.Link]
		if p == nil {
			p = &pursuit{}
			t.proof.pursuits[n.Link] = p
		}
		waited, current := now.Sub(p.askedAt), n.State == api.StateCurrent
		idle := !p.awaited && !p.wanted
		if waited >= askGoalEvery || idle && waited >= pause || current && !p.askedCurrent {
			p.askedAt, p.askedCurrent, p.awaited = now, current, true
			t.send(n.Link, t.questionFor(n, now).encode())
		}
	}
}

func (t *Tracker) questionFor(n mesh.Neighbour, now time.Time) question {
	return question{asked: now.Sub(t.startedAt), joining: !t.stage.CaughtUp(), afterMajority: n.HeardMajority.After(t.joinBegan)}
}

func (t *Tracker) send(link host.Link, body []byte) {
	t.host.Send(link, host.Frame{Topic: host.TopicJoin, Body: body})
}

// Receive handles a frame from the depot at the far end of a link. An error means that the link must be closed.
func (t *Tracker) Receive(link host.Link, depot string, body []byte) error {
	m, err := decode(body)
	if err != nil {
		return fmt.Errorf("read join frame: %w", err)
	}
	switch m := m.(type) {
	case question:
		t.answerGoal(link, depot, m)
	case goal:
		if p := t.proof.pursuits[link]; p != nil {
			p.answered(m, t.epoch.Number)
		}
	case ownWrites:
		t.shownOwn[link] = shown{depot, clock.Vector(m)}
		t.checkOwnWrites()
	case whose:
		t.tellAuthors(link, m)
	case authors:
		t.hearAuthors(m)
	}
	return nil
}

// answered takes in an answer, for a node on the epoch of that number. A goal rises only if the
// new one is worth more, or a node might chase a busy neighbour for ever.
func (p *pursuit) answered(got goal, on uint64) {
	p.awaited = false
	g := p.goal
	switch {
	case !p.wanted, got.grade > g.grade, got.afterMajority && !g.afterMajority, g.epoch < min(on, got.epoch):
		p.goal, p.wanted = &got, true
	case g.epoch == got.epoch:
		// It falls if the neighbour has lost changes, which may then be nowhere.
		g.grade, g.offers = got.grade, got.offers
		for writer, seq := range g.changes {
			g.changes[writer] = min(seq, got.changes[writer])
		}
	}
}

// answerGoal says what this node holds.
func (t *Tracker) answerGoal(link host.Link, depot string, q question) {
	if t.manifest == nil {
		return
	}
	t.showOwnWrites(link, depot)
	g := goal{question: q, grade: t.grade(), epoch: t.epoch.Number, changes: t.store.BeyondCut()}
	if q.joining {
		g.offers = t.mayBeBy(depot, t.relay.Offers())
		t.askForAuthors()
	}
	if g.grade < level {
		g.witnesses = t.witnesses()
	}
	t.send(link, g.encode())
}

func (t *Tracker) grade() grade {
	t.reviewProof()
	_, behind := t.store.Behind()
	switch {
	case behind != nil:
		return refusing
	case !t.HandsOnProof():
		return unproved
	case !t.upToDate() || t.facts.Newest != t.epoch:
		return proved
	}
	return level
}

// HandsOnProof reports whether a neighbour that comes to hold what this node does has a proof too.
func (t *Tracker) HandsOnProof() bool { return t.Proved() && !t.proof.fading && t.stage.CaughtUp() }

// reachGoals adds to the proof whatever goals the node has reached.
func (t *Tracker) reachGoals() {
	for _, n := range t.mesh.Neighbours() {
		p := t.proof.pursuits[n.Link]
		if p == nil || !p.wanted || p.goal.epoch > t.epoch.Number {
			continue
		}
		if t.store.Includes(p.goal.changes) {
			p.wanted = false
			t.reached(*p.goal)
		}
	}
}

// mayLackOwn reports whether any goal has changes of this depot's that the node lacks.
// The neighbour that it is level with may have few of them. A writer whose name has yet to
// arrive may be this depot's: see authors.go.
func (t *Tracker) mayLackOwn() bool {
	known := clock.Vector{}
	for _, p := range t.proof.pursuits {
		if p.goal != nil {
			known.Merge(p.goal.changes)
			known.Merge(p.goal.offers)
		}
	}
	return len(t.mayBeBy(t.cfg.Self.Name, known.Beyond(t.store.Clock()))) > 0
}
