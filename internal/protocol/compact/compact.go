// Package compact takes the swarm from one epoch to the next. It drives the
// vote of package agree over the links between neighbours, and has the store
// build whatever is voted on.
//
// Safety is all in agree, and in saving each vote before anyone hears of it.
// Everything else here decides only when to act, and may guess wrong at no cost
// but time:
//
//   - ballots.go: who opens a ballot and when; how others finish a stalled one
//   - clocks.go: the epoch's agreed time
//   - fold.go: building the candidate, and checking it against other nodes'
//   - vote.go: the vote on disk
//   - commit.go: waiting for stragglers; answering requests
//   - gossip.go: telling each neighbour what it lacks
//   - timing.go: every wait, scaled to the delay of the links
//
// Every method runs on the loop. The caller must call [Compact.SetEpoch] in the
// same turn as it announces an epoch to its neighbours, and must keep every
// snapshot that [Compact.Needs].
package compact

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// ErrNoQuorum means that too few voters answered. Writes are unaffected, and
// the epoch may still be committed later.
var ErrNoQuorum = errors.New("no quorum of voters")

// Standing is what a node knows about its own disk.
type Standing = paxos.Standing

// The standings, as package agree explains them.
const (
	Normal  = paxos.Normal
	Abstain = paxos.Abstain
	Vouched = paxos.Vouched
)

// Store builds and holds snapshots. Callbacks run on the loop.
type Store interface {
	// Clock returns a copy of what the node holds.
	Clock() clock.Vector
	// CatchingUp reports that neighbours are bringing the node a backlog.
	CatchingUp() bool
	// NextVoters lists the members, in order of name.
	NextVoters() []epoch.Voter
	// NextFormat is the newest snapshot format that every member can build.
	NextFormat() epoch.Format
	// Holds reports whether the snapshot is verified and durable here.
	Holds(epoch.ID) bool
	// Pin keeps history from now on fit to be cut at any point.
	Pin() (release func())
	// Fold builds the current epoch's successor, durably, and always calls done.
	// It is called only once Clock includes the cut.
	Fold(plan epoch.Plan, done func(epoch.ID, error))
	// Fetch gets a candidate from other nodes. It need never call done.
	Fetch(id epoch.ID, done func(error))
	// Committed names the successor, at most once in an epoch.
	Committed(epoch.ID)
}

// Config is fixed from a node's start to its stop.
type Config struct {
	Name   string
	Writer clock.WriterID
	Every  time.Duration    // between epochs; zero compacts only on request
	Wall   func() time.Time // this node's clock, which may be wrong
	Log    *slog.Logger
}

// Compact is one node's part in compaction.
type Compact struct {
	host  host.Host
	cfg   Config
	log   *slog.Logger
	store Store

	*term // nil while the node has no epoch

	disk       voteFile
	standing   Standing
	readySince time.Time // zero while not ready
	links      []*link   // in order of arrival
	roundTrip  time.Duration
	lastRound  uint64 // never opened again, even if the node returns to an epoch
	requests   []*request
	folding    *draft // at most one fold runs, and it may outlive its term
	unpin      func()
	mismatch   string // an alarm that lasts until a later fold agrees
}

// term is everything that ends with the current epoch.
type term struct {
	parent  epoch.ID
	cut     clock.Vector
	voters  []epoch.Voter
	time    int64 // the parent's agreed time
	node    *paxos.Node
	turn    int // how many slots this node lets others go first
	began   time.Time
	hurried time.Time
	// lateness is how long after began the latest neighbour reached this epoch.
	lateness time.Duration

	seen     paxos.News // as of the last call to notice
	pulse    uint64     // raised by any node at work on the ballot
	pulsedAt time.Time
	activeAt time.Time // of the last news of any kind
	jitter   float64   // in [0, 1), drawn afresh for each ballot
	leading  bool      // this node opened a ballot and has not given up on it

	clocks clockSample

	drafts   []*draft // oldest first
	current  *draft   // the latest to be drafted, until the vote goes idle
	fetch    fetch
	compared paxos.Proposal // the last to be checked against this node's fold

	unsent bool // some neighbour may lack something
	sentAt time.Time

	decidedAt    time.Time
	accepts      int // the most that the decision has been seen to have
	lastAcceptAt time.Time
	committed    bool
	forked       bool
}

// New reads the node's vote from fs. Nothing happens until [Compact.SetEpoch].
func New(h host.Host, cfg Config, fs vfs.FS, s Store) (*Compact, error) {
	c := &Compact{host: h, cfg: cfg, store: s, log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))}
	if err := c.disk.load(fs); err != nil {
		return nil, err
	}
	return c, nil
}

// SetEpoch starts on the successor of id, which was built to the given plan, and
// drops all work on any other.
func (c *Compact) SetEpoch(id epoch.ID, plan epoch.Plan) {
	if c.term != nil && c.parent == id {
		return
	}
	c.releasePin()
	for _, l := range c.links {
		l.told = told{}
	}
	if id.Number == 0 {
		c.term = nil
		return
	}
	voters := plan.Voters
	cfg := paxos.Config{Parent: id, Voters: voters, Slack: paxos.Slack(len(voters)), Name: c.cfg.Name, Writer: c.cfg.Writer}
	c.term = &term{
		parent: id, cut: plan.Cut.Clone(), voters: voters, time: plan.Time,
		node:  paxos.New(cfg, c.disk.record),
		turn:  turn(id, voters, c.cfg.Name),
		began: c.host.Now(),
	}
	c.resumeVote()
	c.answerRequests()
}

// SetStanding says how far this node's disk can be trusted. It starts Normal.
func (c *Compact) SetStanding(s Standing) {
	c.standing = s
	if c.term != nil {
		c.applyStanding()
	}
}

// SetReady says whether the node is caught up and in touch with a majority.
// Only then does it propose on the timer.
func (c *Compact) SetReady(ready bool) {
	if !ready {
		c.readySince = time.Time{}
	} else if c.readySince.IsZero() {
		c.readySince = c.host.Now()
	}
}

// Hurry brings this epoch's timer forward to now, if there is a timer.
func (c *Compact) Hurry() {
	if c.term != nil && c.hurried.IsZero() {
		c.hurried = c.host.Now()
	}
}

// Needs reports whether a snapshot is a candidate that the shelf must keep.
func (c *Compact) Needs(id epoch.ID) bool {
	for _, r := range []paxos.Record{c.disk.record, c.disk.attempt} {
		open := c.term == nil || c.parent.Number <= r.Parent.Number
		if open && r.Accepted != (paxos.Proposal{}) && id == (epoch.ID{Number: r.Parent.Number + 1, Hash: r.Accepted.Hash}) {
			return true
		}
	}
	if c.term == nil || id != c.candidate(id.Hash) {
		return false
	}
	decided, _ := c.node.Decided()
	return id.Hash == decided.Hash || id.Hash == c.node.News().Proposal.Hash ||
		c.current != nil && id.Hash == c.current.result
}

// Tick does whatever is due.
func (c *Compact) Tick() {
	if c.term == nil {
		c.failRequests(func(*request) bool { return true }, ErrNoQuorum)
		return
	}
	now := c.host.Now()
	c.notice(now)
	if _, decided := c.node.Decided(); !decided {
		c.open(now)
		c.lead(now)
	}
	c.build(now)
	c.compare()
	c.vote(now)
	c.rest(now)
	c.gossip(now)
	c.conclude(now) // last: its callbacks may change the epoch
}

// notice reacts to whatever the vote has gained since the last call.
func (c *Compact) notice(now time.Time) {
	news := c.node.News()
	if news == c.seen {
		return
	}
	if news.Ballot.Round != c.seen.Ballot.Round && !c.awaitsRejoiner(now) {
		for _, r := range c.requests {
			r.rounds++
		}
	}
	if news.Ballot != c.seen.Ballot {
		c.jitter = c.host.Rand().Float64()
	}
	// Each new attempt moves the pin up, so that a string of them with no
	// quorum holds back no more history than one.
	if c.unpin == nil || news.Ballot.Round != c.seen.Ballot.Round && c.current == nil {
		release := c.store.Pin()
		c.releasePin()
		c.unpin = release
	}
	c.seen = news
	c.readClock()
	c.stir(now)
}

// stir notes that there is something to tell, and that the vote is alive.
func (c *Compact) stir(now time.Time) { c.activeAt, c.unsent = now, true }

// rest lets go of a vote that nobody is working on.
func (c *Compact) rest(now time.Time) {
	if c.unpin == nil || c.folding != nil || now.Sub(c.activeAt) < c.promiseWait() {
		return
	}
	if c.committed || c.decidedAt.IsZero() && !c.rescuable() {
		c.releasePin()
		c.leading, c.current = false, nil
	}
}

func (c *Compact) releasePin() {
	if c.unpin != nil {
		c.unpin()
		c.unpin = nil
	}
}

func (t *term) candidate(hash epoch.Hash) epoch.ID {
	return epoch.ID{Number: t.parent.Number + 1, Hash: hash}
}

func (c *Compact) holds(hash epoch.Hash) bool {
	return hash != epoch.Hash{} && c.store.Holds(c.candidate(hash))
}
