// Package paxos chooses an epoch's one successor. It is single-decree Paxos,
// spoken as gossip, with no I/O and no time.
//
// Nobody addresses anybody. Each [Node] holds [News], the sum of what it has
// heard, and neighbours merge each other's in any order, any number of times.
// A ballot goes through four stages:
//
//  1. Any node opens it, and voters promise to accept nothing lower.
//  2. With a quorum of promises, its owner drafts a [Value], for all to fold.
//  3. Its owner names the hash that the fold gave.
//  4. Voters who hold that snapshot accept it. Whoever counts a quorum of
//     accepts knows the successor.
//
// What Paxos chooses is the hash. The draft only lets everyone start work
// early. If voters chose the draft and each accepted its own fold of it, a
// faulty fold could give one draft two hashes, and two ballots two successors.
//
// At most one hash is ever decided, so long as no more than [Slack] voters
// silently lose votes in one epoch, and the caller keeps to this order:
//
//  1. Ask [Node.Vote] for a record.
//  2. Make it durable, asking for no other meanwhile.
//  3. Call [Node.Saved], which alone puts votes in the news.
package paxos

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Standing is what a node knows about its own disk.
type Standing uint8

const (
	// Normal votes are sure if the parent epoch names this writer, else unsure.
	Normal Standing = iota
	// Abstain casts no votes: the disk is known to have lost some.
	Abstain
	// Vouched votes are sure: the operator says that the disk is genuine.
	Vouched
)

// Config places a node in one epoch's vote.
type Config struct {
	Parent epoch.ID
	Voters []epoch.Voter // as the parent names them, in order of name
	Slack  int           // the same on every node: see [Slack]
	Name   string
	Writer clock.WriterID
}

// Node is one node's part in the vote on one epoch's successor. One that is
// not a voter still relays, proposes and learns. A copy is independent.
type Node struct {
	rule     Rule
	writer   clock.WriterID
	seat     int  // position among the voters, or -1
	named    bool // the parent knew this writer, so no earlier one has voted on it
	standing Standing

	// record is on disk. Invariant: news.Ballot is not below record.Promised.
	record  Record
	news    News
	decided Proposal
}

// New starts from the last record that this node saved, for whichever epoch.
func New(cfg Config, stored Record) *Node {
	n := &Node{
		rule:   Rule{len(cfg.Voters), cfg.Slack},
		writer: cfg.Writer,
		seat:   epoch.Seat(cfg.Voters, cfg.Name),
		record: Record{Parent: cfg.Parent},
	}
	switch {
	case stored.Parent == cfg.Parent:
		n.record = stored
		n.news.Ballot = stored.Promised
	case stored.Parent.Number >= cfg.Parent.Number:
		n.seat = -1 // a later vote has overwritten whatever it said here
	}
	n.named = n.seat >= 0 && cfg.Voters[n.seat].Writer == cfg.Writer
	return n
}

// SetStanding applies to votes from now on. Those already cast stand.
func (n *Node) SetStanding(s Standing) { n.standing = s }

// Voting reports whether this node casts votes.
func (n *Node) Voting() bool { return n.seat >= 0 && n.standing != Abstain }

// sure reports whether its votes count as sure.
func (n *Node) sure() bool { return n.Voting() && (n.named || n.standing == Vouched) }

// Rule says what makes a quorum in this epoch.
func (n *Node) Rule() Rule { return n.rule }

// News is everything that this node may tell others.
func (n *Node) News() News { return n.news }

// Record is the node's durable vote in this epoch.
func (n *Node) Record() Record { return n.record }

// Decided is the first proposal that was seen to have a quorum of accepts.
func (n *Node) Decided() (Proposal, bool) { return n.decided, n.decided != Proposal{} }

// Hear takes in news from another node in the same epoch.
func (n *Node) Hear(news News) {
	n.news = n.news.Merge(news)
	if n.decided == (Proposal{}) && n.rule.Met(n.news.Accepts) {
		n.decided = n.news.Proposal
	}
}

// Open starts a ballot. The round must be above any that this writer has used or
// heard of in this epoch.
func (n *Node) Open(round uint64) {
	if round <= n.news.Ballot.Round {
		panic("agree: ballot opened in a past round")
	}
	n.Hear(News{Ballot: Ballot{round, n.writer}})
}

// Owns reports whether the highest ballot is this node's.
func (n *Node) Owns() bool { return n.news.Ballot.Writer == n.writer }

// Draft says what this node's ballot is about, if it has a quorum of promises
// and no draft yet. If any who promised had accepted a proposal, the highest of
// those may have been decided, and is made again. Otherwise choose is asked.
func (n *Node) Draft(choose func() ValueID) {
	if !n.Owns() || n.news.Drafted() || !n.rule.Met(n.news.Promises) {
		return
	}
	if prior := n.news.Prior; prior != (Proposal{}) {
		n.news.Draft = prior.Value
		n.Name(prior.Hash)
		return
	}
	n.news.Draft = choose()
}

// Name proposes a hash for this node's draft, unless it already has one.
func (n *Node) Name(hash epoch.Hash) {
	if n.Owns() && n.news.Drafted() && !n.news.Named() {
		n.Hear(News{Ballot: n.news.Ballot, Proposal: Proposal{n.news.Ballot, n.news.Draft, hash}})
	}
}

// Vote returns a record to save, if this node owes a vote. holds says whether
// a snapshot is verified and durable on its disk.
//
// A restarted node saves its record again before it repeats its votes: what it
// read may have been written but never synced.
func (n *Node) Vote(holds func(epoch.Hash) bool) (Record, bool) {
	if !n.Voting() || n.news.Ballot == (Ballot{}) {
		return Record{}, false
	}
	next := n.record
	next.Promised = n.news.Ballot
	mine := Single(n.seat, n.sure())
	if n.news.Named() && !n.news.Accepts.Includes(mine) && holds(n.news.Proposal.Hash) {
		next.Accepted = n.news.Proposal
		return next, true
	}
	return next, !n.news.Promises.Includes(mine)
}

// Saved casts the votes in a record from [Node.Vote], now that it is durable.
func (n *Node) Saved(r Record) {
	n.record = r
	news := News{Ballot: r.Promised}
	if n.Voting() && r.Promised != (Ballot{}) {
		mine := Single(n.seat, n.sure())
		news.Promises, news.Prior = mine, r.Accepted
		if r.Accepted != (Proposal{}) {
			news.Proposal, news.Accepts = r.Accepted, mine
		}
	}
	n.Hear(news)
}
