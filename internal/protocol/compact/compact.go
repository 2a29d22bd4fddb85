// Package compact takes the swarm from one epoch to the next. It runs the vote of
// package paxos over the links between neighbours, and has the store build the
// snapshot that is being voted on.
//
// This is log compaction with an agreed snapshot point, much like the checkpoints of
// PBFT (Castro and Liskov, 1999): every replica builds the snapshot for itself, and
// they compare hashes. Ours differs in having no leader and no single log. Any node
// may propose, and the snapshot point is a version vector, called the cut.
//
// Safety lies wholly in package paxos, and in saving each vote before anyone hears of
// it. Everything else here decides only when to act. A wrong guess costs time, and
// nothing more.
//
//   - ballots.go: who opens a ballot and when, and how others finish a stalled one
//   - clocks.go: the epoch's agreed time
//   - seats.go: the next epoch's voters
//   - review.go: the present voters' review of a draft's seats and time
//   - fold.go: building the candidate, and checking it against other nodes' folds
//   - sharing.go: ballots whose epoch is folded in shards
//   - announce.go: putting a proposal off until a quorum holds its snapshot
//   - absentee.go: accepting from an earlier epoch
//   - vote.go: the vote on disk
//   - recover.go: how a voter that has restarted becomes sure again
//   - absent.go: suspending the seats of voters that are away, so that others may restart
//   - commit.go: announcing the decision, once the slower voters have caught up
//   - requests.go: operators' requests to compact now
//   - gossip.go: telling each neighbour what it lacks
//   - status.go: what operators are told
//   - tuning.go: every timer, scaled to the delay of the links
//
// Every method runs on the loop. The caller must call [Compact.SetEpoch] in the
// same turn of the loop as it announces an epoch to its neighbours, and must keep
// every snapshot that [Compact.Needs].
package compact

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// Trust is how far a node can rely on its own disk.
type Trust = paxos.Trust

// The degrees of trust, as package paxos explains them.
const (
	Normal  = paxos.Normal
	Abstain = paxos.Abstain
	Vouched = paxos.Vouched
)

// Store builds and holds snapshots. Callbacks run on the loop.
type Store interface {
	// Clock returns a copy of what the node holds.
	Clock() clock.Vector
	// HasLeft reports that none of these changes waits to leave this depot, or its site.
	HasLeft(clock.Vector) bool
	// CatchingUp reports that neighbours are bringing the node a backlog.
	CatchingUp() bool
	// NextVoters lists the members that should vote, in order of name.
	NextVoters() []epoch.Voter
	// MaySeat reports that none of these is known to be leaving the swarm.
	MaySeat([]epoch.Voter) bool
	// SparesRenewals finds whether a plan would expire nothing that the node knows to have been renewed. It may call done at once.
	SparesRenewals(plan epoch.Plan, done func(bool))
	// Removed reports that a depot has been shut out of the swarm.
	Removed(name string) bool
	// Away lists the members that are out of touch, the longest silent first.
	Away() []string
	// HeedsMarks reports that a depot knows of suspended and vacant seats, and cannot come back on a release that does not.
	HeedsMarks(name string) bool
	// NextFormat is the newest snapshot format that every member can build.
	NextFormat() epoch.Format
	// Holds reports whether the snapshot is verified and durable here.
	Holds(epoch.ID) bool
	// Pin keeps the changes that arrive from now on apart from one another, so
	// that a cut can still be made between any two of them.
	Pin() (release func())
	// Reserve keeps a plan whose cut is the present clock fit to fold, whatever arrives, until a pin is released.
	Reserve(epoch.Plan)
	// Fold builds the current epoch's successor, durably, and always calls done.
	// It is called only once Clock includes the cut.
	Fold(plan epoch.Plan, done func(epoch.ID, error))
	// FoldIsSlow reports that the fold under way will not end within a limit, so that its snapshot should be fetched too.
	FoldIsSlow(limit time.Duration) bool
	// Fetch gets a candidate from other nodes. It need never call done.
	Fetch(id epoch.ID, done func(error))
	// Fetched is a figure that changes whenever the fetch of a snapshot gets further.
	Fetched() int64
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
	// SparedFrom, if set, returns the earliest deadline that a leap of the clocks has brought too near, or zero.
	SparedFrom func() int64
	// AnyBehind, if set, reports whether a member that is in touch has yet to reach the epoch of this number.
	AnyBehind func(number uint64) bool
	// MayDiffer, if set, reports that sound nodes may hold different versions of some changes beyond the cut.
	MayDiffer func() bool
	// Genesis is that of the node's epoch. It is needed once [Compact.Attend] has been called, at any start.
	Genesis func() epoch.Hash
	// Absent, if set, gives [epoch.Plan.Absent] for a ballot at a time.
	Absent func(now int64) []epoch.Absence
	// Sharing may be nil.
	Sharing Sharing
}

// Compact is one node's part in compaction.
type Compact struct {
	host  host.Host
	cfg   Config
	log   *slog.Logger
	store Store

	*instance // nil while the node has no epoch

	// absentee is the node's part in a later epoch's vote, or nil.
	absentee   *Compact
	isAbsentee bool

	disk       *voteFile
	trust      Trust
	readySince time.Time // zero while not ready: see [Compact.SetReady]
	recovery   recovery
	suspended  suspended
	links      []*link       // in order of arrival
	roundTrip  time.Duration // the median over the links
	// lastRound is the last that this writer opened. Invariant: it never opens one
	// twice, even if the node returns to an epoch.
	lastRound  uint64
	proposed   reckoning // the time in its last value
	requests   []*request
	lastVote   lastVote
	votersTime reckoning // see [Compact.VotersTime]
	// folding is the draft being folded. At most one fold runs at a time, and it
	// may outlive the instance that started it.
	folding *draft
	// unpin releases the store's pin. It is not nil exactly while a vote is active.
	unpin         func()
	mismatchAlarm string // lasts until a later fold agrees with the others
}

// succession is what lasts through all the terms of the vote on one epoch's successor.
type succession struct {
	parent epoch.ID
	cut    clock.Vector  // the parent's
	time   int64         // the parent's agreed time
	format epoch.Format  // the parent's
	voters []epoch.Voter // as the parent names them
	// counted is where the steady clock takes over from that time.
	counted reckoning

	// These decide when the timer opens a ballot.
	turn  int       // how many slots this node lets others go first
	began time.Time // when this node reached the parent
	// headStart is how old the parent was by then, if the node was started on it.
	headStart time.Duration
	hurriedAt time.Time // zero unless [Compact.Hurry] was called
	// lateness is how long after began the latest member reached the parent.
	lateness time.Duration

	// unbuilt is the last attempt to have been given up after it had a draft.
	unbuilt paxos.Gossip
	// inquireAt is the last argument of [Compact.Inquire], and newestAt the answer.
	inquireAt, newestAt time.Time
}

// instance is one run of Paxos. It holds all that ends when the node moves to another term or epoch.
type instance struct {
	succession
	term      paxos.Term
	termBegan time.Time // when this node reached it
	node      *paxos.Node
	reseating reseating

	// These follow the highest ballot.
	seen     paxos.Gossip // as of the last call to observe
	activeAt time.Time    // when anything was last learned about the vote
	jitter   float64      // in [0, 1), drawn afresh for each ballot
	leading  bool         // this node opened a ballot, and has not given up on it
	forSeat  bool         // it did so for a new term, and wants no epoch
	openedAt time.Time    // when it did so
	heldBack *paxos.Value // its value, while the changes in that have yet to leave this node
	heldAt   time.Time    // when it chose that
	convened paxos.Ballot // the last that it opened for [Compact.Convene]
	clocks   clockSample
	// heardRoundAt is when this node first heard of that round.
	heardRound   uint64
	heardRoundAt time.Time
	// progress is a counter that any node raises while the ballot is waiting for its
	// work. It tells a slow fold from a dead proposer.
	progress                     uint64
	progressAt, othersProgressAt time.Time

	// These explain a stall.
	// shortSince is since when no ballot has had a quorum of promises. It is zero if the
	// highest has one, or if there has been none.
	shortSince time.Time
	// earlierPromises are those of the round before the highest, whose own may still be coming.
	earlierPromises paxos.VoteSet

	// These concern the candidate snapshot.
	drafts       []*draft // oldest first
	current      *draft   // the latest to be drafted, until the vote goes idle
	fetch        fetch
	announcement announcement
	// fetched is the store's last figure, and headwayAt is when this node last got nearer to having the snapshot.
	fetched   int64
	headwayAt time.Time
	// namedAt is when this node heard of the highest ballot's hash.
	namedAt  time.Time
	compared paxos.Proposal // the last to be checked against this node's fold
	// disownedIn is the ballot whose silence made this node give up its accept.
	disownedIn paxos.Ballot

	unsent bool // some neighbour may lack something
	sentAt time.Time

	decision decision
}

// New reads the node's vote from fs. Nothing happens until [Compact.SetEpoch].
func New(h host.Host, cfg Config, fs vfs.FS, s Store) (*Compact, error) {
	if cfg.Absent == nil {
		cfg.Absent = func(int64) []epoch.Absence { return nil }
	}
	if cfg.Sharing == nil {
		cfg.Sharing = noSharing{}
	}
	c := &Compact{host: h, cfg: cfg, store: s, disk: new(voteFile), log: cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))}
	if err := c.disk.load(fs); err != nil {
		return nil, err
	}
	return c, nil
}

// SetEpoch starts on the successor of id, which was built to the given plan, and
// drops all work on any other.
func (c *Compact) SetEpoch(id epoch.ID, plan epoch.Plan) {
	if c.instance != nil && c.parent == id {
		return
	}
	c.absentee = nil
	if id.Number == 0 {
		c.leaveTerm()
		return
	}
	c.forgetOtherSwarm()
	var term paxos.Term
	if c.disk.record.Parent == id {
		term = paxos.Term{Number: c.disk.record.Term, Seats: c.disk.seats}
	}
	var headStart time.Duration
	if c.instance == nil && plan.Time > 0 {
		// Otherwise each restart would wind the timer up again. The bounds keep a wrong clock from doing much harm.
		most := c.cfg.Every
		if len(plan.Voters) == 1 { // its disk may be a copy from before the swarm grew, and the others need time to dial it
			most -= min(c.cfg.Every/2, soleVoterWait)
		}
		headStart = min(max(c.cfg.Wall().Sub(time.UnixMilli(plan.Time)), 0), most)
	}
	c.recovery.attempts = 0
	c.enterTerm(succession{
		headStart: headStart,
		parent:    id,
		cut:       plan.Cut.Clone(),
		time:      plan.Time,
		format:    plan.Format,
		counted:   c.reckonFrom(plan.Time),
		voters:    plan.Voters,
		turn:      turn(id, plan.Voters, c.cfg.Name),
		began:     c.host.Now(),
	}, term)
	c.answerRequests()
}

func (c *Compact) leaveTerm() {
	c.releasePin()
	for _, l := range c.links {
		l.known = known{}
	}
	c.instance = nil
}

func (c *Compact) enterTerm(of succession, term paxos.Term) {
	c.leaveTerm()
	cfg := paxos.Config{Parent: of.parent, Voters: of.voters, Term: term, Name: c.cfg.Name, Writer: c.cfg.Writer}
	c.instance = &instance{succession: of, term: term, termBegan: c.host.Now(), node: paxos.New(cfg, c.disk.record), unsent: true}
	c.suspended.note(c.node.Rule().Suspended(), c.termBegan)
	c.resumeVote()
}

// SetTrust says how far this node's disk can be trusted. It starts Normal.
func (c *Compact) SetTrust(s Trust) {
	c.trust = s
	if c.instance != nil {
		c.applyTrust()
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
	if ready && c.instance != nil && c.disk.forgotIn == forgotUpToNow {
		c.disk.forgotIn = c.parent.Number
	}
}

// Hurry brings this epoch's timer forward to now. It does nothing on a node that
// compacts only on request.
func (c *Compact) Hurry() {
	if c.instance != nil && c.hurriedAt.IsZero() {
		c.hurriedAt = c.host.Now()
	}
}

// Needs reports whether a snapshot is a candidate that must stay on disk.
func (c *Compact) Needs(id epoch.ID) bool {
	// A voter that has accepted a snapshot may be the only one left to supply it.
	for _, r := range []paxos.Record{c.disk.record, c.disk.attempt} {
		stillOpen := c.instance == nil || c.parent.Number < r.Parent.Number || c.parent.Number == r.Parent.Number && c.term.Number <= r.Term
		accepted := epoch.ID{Number: r.Parent.Number + 1, Hash: r.Accepted.Hash}
		if stillOpen && r.Accepted != (paxos.Proposal{}) && id == accepted {
			return true
		}
	}
	if c.instance == nil || id != c.candidate(id.Hash) {
		return false
	}
	decided, _ := c.node.Decided()
	proposed := c.node.Gossip().Proposal
	foldedHere := c.current != nil && id.Hash == c.current.result
	expected, _ := c.expected()
	return id.Hash == decided.Hash || id.Hash == expected || id.Hash == proposed.Hash || foldedHere
}

// Tick does whatever is due.
func (c *Compact) Tick() {
	if c.instance == nil {
		c.Refuse(ErrNoQuorum)
		return
	}
	now := c.host.Now()
	if c.absentee != nil {
		c.absentee.tickAsAbsentee(now)
	}
	c.followTerm()
	c.noteRecovery(now)
	c.observe(now)
	if !c.decided() {
		c.noteLateness(now)
		c.openBallot(now)
		c.reviewDraft(now)
		c.leadBallot(now)
	}
	c.noteHeadway(now)
	c.build(now)
	c.sayIfHeld(now)
	c.compareFold()
	c.disownDeadCandidate(now)
	c.vote(now)
	c.endIdleVote(now)
	c.sendGossipIfDue(now)
	// These come last, because their callbacks may change the epoch.
	if c.decided() {
		c.commit(now)
		c.expireAfterDecision(now)
	} else {
		c.expireRequests(now)
	}
}

// observe reacts to whatever the vote has gained since the last call.
func (c *Compact) observe(now time.Time) {
	gossip := c.node.Gossip()
	if gossip == c.seen {
		return
	}
	newRound := gossip.Ballot.Round != c.seen.Ballot.Round
	if newRound && !c.awaitsRejoiner(now, quorumWait) {
		for _, r := range c.requests {
			r.rounds++
		}
	}
	if gossip.Ballot != c.seen.Ballot {
		c.jitter = c.host.Rand().Float64()
	}
	// Each new attempt moves the pin up, so that a string of attempts with no
	// quorum holds back no more history than one does.
	if !c.active() || newRound && c.current == nil {
		release := c.store.Pin()
		c.releasePin()
		c.unpin = release
	}
	// Voters that ask for their seats can start each attempt before the last has gone idle.
	if newRound && c.draftsEpoch() && !c.rescuable() {
		c.unbuilt = c.seen
	}
	if gossip.Proposal != c.seen.Proposal && gossip.Proposal != c.announcement.Proposal {
		c.namedAt = now
	}
	c.noteShortfall(gossip, now)
	c.seen = gossip
	c.readClock()
	c.markActive(now)
}

// active reports whether some node is thought to be working on a ballot.
func (c *Compact) active() bool { return c.unpin != nil }

// markActive notes that the vote is alive, and that there is something to pass on.
func (c *Compact) markActive(now time.Time) {
	c.activeAt = now
	c.unsent = true
}

// silence is how long nothing has been learned about the vote.
func (c *Compact) silence(now time.Time) time.Duration { return now.Sub(c.activeAt) }

// endIdleVote lets go of a vote that nobody is working on.
func (c *Compact) endIdleVote(now time.Time) {
	if !c.active() || c.folding != nil || c.silence(now) < c.promiseTimeout() {
		return
	}
	abandoned := c.decision.at.IsZero() && !c.rescuable()
	if !abandoned && !c.decision.committed {
		return
	}
	c.releasePin()
	c.leading = false
	c.current = nil
	c.earlierPromises = paxos.VoteSet{}
	if c.draftsEpoch() {
		c.unbuilt = c.seen
	}
}

func (c *Compact) releasePin() {
	if c.unpin != nil {
		c.unpin()
		c.unpin = nil
	}
}

// decided reports whether the successor has been chosen.
func (in *instance) decided() bool {
	p, decided := in.node.Decided()
	return decided && p.Hash != paxos.NewTerm
}

// draftsEpoch reports whether the highest ballot has a snapshot to build. A ballot for a
// new term is drafted and named in one step, so it is never taken for one that has.
func (in *instance) draftsEpoch() bool {
	return in.seen.Drafted() && (!in.seen.Named() || in.seen.Proposal.Hash != paxos.NewTerm)
}

// candidate names the successor that a hash stands for.
func (in *instance) candidate(hash epoch.Hash) epoch.ID {
	return epoch.ID{Number: in.parent.Number + 1, Hash: hash}
}

// holds reports whether the candidate with that hash is on this node's disk.
func (c *Compact) holds(hash epoch.Hash) bool {
	return hash != epoch.Hash{} && c.store.Holds(c.candidate(hash))
}
