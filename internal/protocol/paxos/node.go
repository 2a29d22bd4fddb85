package paxos

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Trust is how far a node can rely on its own disk.
type Trust uint8

const (
	// Normal votes are sure if the term seats this writer, else unsure.
	Normal Trust = iota
	// Abstain casts no votes: the node has yet to catch up.
	Abstain
	// Vouched votes are sure: the operator says that the disk is genuine.
	Vouched
)

// Config places a node in one term of one epoch's vote.
type Config struct {
	Parent epoch.ID
	Voters []epoch.Voter // as the parent names them, in order of name
	Term   Term
	Name   string
	Writer clock.WriterID
}

// Node is one node's part in one term of the vote on an epoch's successor. One that
// is not a voter still relays, proposes and learns. A copy is independent.
type Node struct {
	rule   Rule
	writer clock.WriterID
	seat   int // position among the voters, or noSeat
	// seated says that the term lists this very writer. The node has then been
	// running since before the term began, and cannot have forgotten any of it.
	seated bool
	// disowned says that it has forgotten on purpose: see [Node.Disown].
	disowned bool
	trust    Trust

	// record is on disk. Invariant: gossip.Ballot is not below record.Promised.
	record  Record
	gossip  Gossip
	decided Proposal
}

// noSeat is the seat of a node that may not vote.
const noSeat = -1

// New starts from the last record that this node saved, for whichever epoch.
func New(cfg Config, stored Record) *Node {
	n := &Node{
		rule:   NewRule(cfg.Voters, cfg.Term),
		writer: cfg.Writer,
		seat:   epoch.Seat(cfg.Voters, cfg.Name),
		record: Record{Parent: cfg.Parent, Term: cfg.Term.Number},
	}
	switch {
	case stored.Parent == cfg.Parent && stored.Term < cfg.Term.Number:
		// That term was decided, and chose no successor.
	case stored.Parent == cfg.Parent && stored.Term == cfg.Term.Number:
		n.record = stored
		n.gossip.Ballot = stored.Promised
	case stored.Parent.Number >= cfg.Parent.Number:
		n.seat = noSeat // a later vote has overwritten whatever it said here
	}
	if n.seat != noSeat && n.rule.vacant.has(n.seat) {
		n.seat = noSeat
	}
	n.seated = n.seat != noSeat && cfg.Term.Writer(cfg.Voters[n.seat]) == cfg.Writer
	return n
}

// SetTrust applies to votes from now on. Those already cast stand.
func (n *Node) SetTrust(s Trust) { n.trust = s }

// Voting reports whether this node casts votes.
func (n *Node) Voting() bool { return n.seat != noSeat && n.trust != Abstain }

// Sure reports whether its votes count as sure.
func (n *Node) Sure() bool {
	return n.Voting() && !n.disowned && !n.rule.suspended.has(n.seat) && (n.seated || n.trust == Vouched)
}

// Rule says what makes a quorum in this term.
func (n *Node) Rule() Rule { return n.rule }

// Gossip is everything that this node may tell others.
func (n *Node) Gossip() Gossip { return n.gossip }

// Record is the node's durable vote in this epoch.
func (n *Node) Record() Record { return n.record }

// Decided is the first proposal that was seen to have a quorum of accepts.
func (n *Node) Decided() (Proposal, bool) { return n.decided, n.decided != Proposal{} }

// Hear takes in gossip from another node in the same epoch.
func (n *Node) Hear(gossip Gossip) {
	n.gossip = n.gossip.Merge(gossip)
	if n.decided == (Proposal{}) && n.rule.Met(n.gossip.Accepts) {
		n.decided = n.gossip.Proposal
	}
}

// Open starts a ballot. The round must be above any that this writer has used or
// heard of in this epoch.
func (n *Node) Open(round uint64) {
	if round <= n.gossip.Ballot.Round {
		panic("paxos: ballot opened in a past round")
	}
	n.Hear(Gossip{Ballot: Ballot{Round: round, Writer: n.writer}})
}

// Owns reports whether the highest ballot is this node's.
func (n *Node) Owns() bool { return n.gossip.Ballot.Writer == n.writer }

// Draft says what this node's ballot is about, if it has a quorum of promises
// and no draft yet. If any who promised had accepted a proposal, the highest of
// those may have been decided, and is made again. Otherwise choose is asked.
func (n *Node) Draft(choose func() ValueID) {
	if !n.Owns() || n.gossip.Drafted() || !n.rule.Met(n.gossip.Promises) {
		return
	}
	if prior := n.gossip.Prior; prior != (Proposal{}) {
		n.gossip.Draft = prior.Value
		n.Name(prior.Hash)
		return
	}
	n.gossip.Draft = choose()
}

// Name proposes a hash for this node's draft, unless it already has one.
func (n *Node) Name(hash epoch.Hash) {
	if !n.Owns() || !n.gossip.Drafted() || n.gossip.Named() {
		return
	}
	proposal := Proposal{Ballot: n.gossip.Ballot, Value: n.gossip.Draft, Hash: hash}
	n.Hear(Gossip{Ballot: n.gossip.Ballot, Proposal: proposal})
}

// Vote returns a record to save, if this node owes a vote. holds says whether
// it has all that a proposal stands for: a snapshot must be verified and durable on its disk.
//
// A restarted node saves its record again before it repeats its votes: what it
// read may have been written but never synced.
func (n *Node) Vote(holds func(Proposal) bool) (Record, bool) {
	if !n.Voting() || n.gossip.Ballot == (Ballot{}) {
		return Record{}, false
	}
	next := n.record
	next.Promised = n.gossip.Ballot
	mine := Single(n.seat, n.Sure())
	owesAccept := n.gossip.Named() && !n.gossip.Accepts.Includes(mine)
	if owesAccept && holds(n.gossip.Proposal) {
		next.Accepted = n.gossip.Proposal
		return next, true
	}
	owesPromise := !n.gossip.Promises.Includes(mine)
	return next, owesPromise
}

// Saved casts the votes in a record from [Node.Vote], now that it is durable.
func (n *Node) Saved(r Record) {
	// "One successor" rests on these: a voter never takes back a promise or an
	// accept, and never accepts a ballot above the one that it has promised.
	if r.Promised.Compare(n.record.Promised) < 0 || r.Accepted.Ballot.Compare(n.record.Accepted.Ballot) < 0 {
		panic("paxos: a saved vote goes back on an earlier one")
	}
	if r.Accepted.Ballot.Compare(r.Promised) > 0 {
		panic("paxos: a saved vote accepts a ballot that it has not promised")
	}
	n.record = r
	gossip := Gossip{Ballot: r.Promised}
	if n.Voting() && r.Promised != (Ballot{}) {
		mine := Single(n.seat, n.Sure())
		gossip.Promises = mine
		gossip.Prior = r.Accepted
		if r.Accepted != (Proposal{}) {
			gossip.Proposal = r.Accepted
			gossip.Accepts = mine
		}
	}
	n.Hear(gossip)
}

// Disown forgets the proposal that this node accepted, for a node that has lost the
// snapshot and finds that nobody can supply it. That is no worse than an old disk, so
// long as the node's votes are unsure for the rest of the term. No save may be under way.
func (n *Node) Disown() {
	n.record.Accepted = Proposal{}
	n.disowned = true
}
