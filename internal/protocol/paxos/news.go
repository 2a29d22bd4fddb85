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
	Promised Ballot
	Accepted Proposal
}

// News is what is known of a vote. It has a fixed size however many ballots
// there have been, because forgetting a lower one is only a lost message.
type News struct {
	Ballot   Ballot // the highest
	Promises Tally  // to Ballot
	// Prior is the highest proposal that any in Promises had accepted.
	// Invariant: promises never travel without it.
	Prior Proposal
	Draft ValueID // Ballot's, once its owner has chosen

	Proposal Proposal // the highest, which may be of an earlier ballot
	Accepts  Tally    // of Proposal
}

// Drafted reports whether the highest ballot has a value.
func (n News) Drafted() bool { return n.Draft != ValueID{} }

// Named reports whether the highest ballot has a hash.
func (n News) Named() bool { return n.Ballot != Ballot{} && n.Proposal.Ballot == n.Ballot }

// Merge returns the sum of both. Order, grouping and repeats do not matter.
func (n News) Merge(o News) News {
	switch n.Ballot.Compare(o.Ballot) {
	case -1:
		n.Ballot, n.Promises, n.Prior, n.Draft = o.Ballot, o.Promises, o.Prior, o.Draft
	case 0:
		n.Promises = n.Promises.Merge(o.Promises)
		n.Draft = cmp.Or(n.Draft, o.Draft)
		if n.Prior.Ballot.Compare(o.Prior.Ballot) < 0 {
			n.Prior = o.Prior
		}
	}
	if n.Proposal == o.Proposal {
		n.Accepts = n.Accepts.Merge(o.Accepts)
	} else if n.Proposal.Ballot.Compare(o.Proposal.Ballot) < 0 {
		n.Proposal, n.Accepts = o.Proposal, o.Accepts
	}
	if n.Named() {
		n.Draft = n.Proposal.Value
	}
	return n
}

// Beyond leaves out the parts of n that add nothing to known, and reports
// whether anything is left. Merging the result into known equals merging n.
func (n News) Beyond(known News) (News, bool) {
	sum := known.Merge(n)
	if sum == known {
		return News{}, false
	}
	if sum.Ballot == known.Ballot {
		if sum.Promises == known.Promises && sum.Prior == known.Prior {
			n.Promises, n.Prior = Tally{}, Proposal{}
		}
		if sum.Draft == known.Draft {
			n.Draft = ValueID{}
		}
	}
	if sum.Proposal == known.Proposal && sum.Accepts == known.Accepts {
		n.Proposal, n.Accepts = Proposal{}, Tally{}
	}
	return n, true
}
