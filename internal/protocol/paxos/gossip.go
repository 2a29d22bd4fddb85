package paxos

import (
	"cmp"
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Ballot names one attempt. No restart repeats a writer id, so not even a node
// restored from a backup can use a ballot twice. The zero Ballot is none.
type Ballot struct {
	Round  uint64
	Writer clock.WriterID
}

func (b Ballot) String() string { return fmt.Sprintf("%d/%s", b.Round, b.Writer) }

// Compare orders ballots by round, then by writer.
func (b Ballot) Compare(o Ballot) int {
	return cmp.Or(cmp.Compare(b.Round, o.Round), cmp.Compare(b.Writer, o.Writer))
}

// Proposal is a ballot's one candidate. The zero Proposal is none.
type Proposal struct {
	Ballot Ballot
	Value  ValueID    // how to build the snapshot
	Hash   epoch.Hash // what is being chosen
}

// Record is all that a voter must remember.
type Record struct {
	Parent   epoch.ID // whose successor it is about
	Term     uint64   // the number of the [Term]
	Promised Ballot
	Accepted Proposal
}

// Gossip is a node's gossip state: all that it knows of the vote. It keeps only the
// highest ballot and the highest proposal, so it does not grow. Forgetting a lower one
// is the same as losing a message, which Paxos allows.
type Gossip struct {
	Ballot   Ballot  // the highest
	Promises VoteSet // to Ballot
	// Prior is the highest proposal that any in Promises had accepted.
	// Invariant: promises never travel without it.
	Prior Proposal
	Draft ValueID // Ballot's, once its owner has chosen

	Proposal Proposal // the highest, which may be of an earlier ballot
	Accepts  VoteSet  // of Proposal
}

// Drafted reports whether the highest ballot has a value.
func (g Gossip) Drafted() bool { return g.Draft != ValueID{} }

// Named reports whether the highest ballot has a hash.
func (g Gossip) Named() bool { return g.Ballot != Ballot{} && g.Proposal.Ballot == g.Ballot }

// Merge returns the sum of both. Order, grouping and repeats do not matter.
func (g Gossip) Merge(o Gossip) Gossip {
	switch g.Ballot.Compare(o.Ballot) {
	case -1:
		g.Ballot = o.Ballot
		g.Promises = o.Promises
		g.Prior = o.Prior
		g.Draft = o.Draft
	case 0:
		g.Promises = g.Promises.Merge(o.Promises)
		g.Draft = cmp.Or(g.Draft, o.Draft)
		if g.Prior.Ballot.Compare(o.Prior.Ballot) < 0 {
			g.Prior = o.Prior
		}
	}
	if g.Proposal == o.Proposal {
		g.Accepts = g.Accepts.Merge(o.Accepts)
	} else if g.Proposal.Ballot.Compare(o.Proposal.Ballot) < 0 {
		g.Proposal = o.Proposal
		g.Accepts = o.Accepts
	}
	if g.Named() {
		g.Draft = g.Proposal.Value
	}
	return g
}

// Beyond leaves out the parts of g that add nothing to known, and reports
// whether anything is left. Merging the result into known equals merging g.
func (g Gossip) Beyond(known Gossip) (Gossip, bool) {
	sum := known.Merge(g)
	if sum == known {
		return Gossip{}, false
	}
	if sum.Ballot == known.Ballot {
		if sum.Promises == known.Promises && sum.Prior == known.Prior {
			g.Promises = VoteSet{}
			g.Prior = Proposal{}
		}
		if sum.Draft == known.Draft {
			g.Draft = ValueID{}
		}
	}
	if sum.Proposal == known.Proposal && sum.Accepts == known.Accepts {
		g.Proposal = Proposal{}
		g.Accepts = VoteSet{}
	}
	return g, true
}
