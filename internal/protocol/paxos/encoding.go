package paxos

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// maxRound is beyond any honest count, and leaves room to go on counting.
const maxRound = 1 << 62

// Append adds the encoding of the gossip to b.
func (g Gossip) Append(b []byte) []byte {
	b = g.Ballot.append(b)
	b = g.Promises.Append(b)
	b = g.Prior.append(b)
	b = wire.AppendBool(b, g.Drafted())
	if g.Drafted() {
		b = append(b, g.Draft[:]...)
	}
	b = g.Proposal.append(b)
	return g.Accepts.Append(b)
}

// ReadGossip is the inverse of [Gossip.Append], for an epoch with so many voters.
// It refuses gossip that no node could have made.
func ReadGossip(r *wire.Reader, voters int) Gossip {
	g := Gossip{Ballot: readBallot(r), Promises: ReadVoteSet(r, voters), Prior: readProposal(r)}
	if r.Bool() {
		g.Draft = ReadValueID(r)
	}
	g.Proposal = readProposal(r)
	g.Accepts = ReadVoteSet(r, voters)

	lacksBallot := g.Ballot == Ballot{} && g != Gossip{}
	acceptsNothing := g.Proposal == Proposal{} && g.Accepts != VoteSet{}
	aboveHighestBallot := g.Prior.Ballot.Compare(g.Ballot) > 0 || g.Proposal.Ballot.Compare(g.Ballot) > 0
	if lacksBallot || acceptsNothing || aboveHighestBallot {
		r.Fail()
	}
	return g
}

// Append adds the record's encoding to b.
func (r Record) Append(b []byte) []byte {
	b = r.Parent.Append(b)
	b = wire.AppendUvarint(b, r.Term)
	b = r.Promised.append(b)
	return r.Accepted.append(b)
}

// ReadRecord is the inverse of [Record.Append].
func ReadRecord(r *wire.Reader) Record {
	record := Record{Parent: epoch.ReadID(r), Term: r.Uvarint(), Promised: readBallot(r), Accepted: readProposal(r)}
	if record.Accepted.Ballot.Compare(record.Promised) > 0 {
		r.Fail()
	}
	return record
}

func (b Ballot) append(to []byte) []byte {
	to = wire.AppendUvarint(to, b.Round)
	if b.Round == 0 {
		return to
	}
	return wire.AppendUint64(to, uint64(b.Writer))
}

func readBallot(r *wire.Reader) (b Ballot) {
	b.Round = r.Uvarint()
	if b.Round > maxRound {
		r.Fail()
	}
	if b.Round != 0 {
		b.Writer = clock.WriterID(r.Uint64())
	}
	return b
}

func (p Proposal) append(b []byte) []byte {
	b = p.Ballot.append(b)
	if p.Ballot.Round == 0 {
		return b
	}
	return append(append(b, p.Value[:]...), p.Hash[:]...)
}

func readProposal(r *wire.Reader) (p Proposal) {
	p.Ballot = readBallot(r)
	if p.Ballot.Round != 0 {
		p.Value = ReadValueID(r)
		p.Hash = epoch.ReadHash(r)
	}
	return p
}

// Append adds the set's encoding to b.
func (v VoteSet) Append(b []byte) []byte {
	return wire.AppendString(wire.AppendString(b, string(v.sure)), string(v.unsure))
}

// ReadVoteSet is the inverse of [VoteSet.Append], for an epoch with so many voters.
func ReadVoteSet(r *wire.Reader, voters int) VoteSet {
	v := VoteSet{bitmap(r.Text()), bitmap(r.Text())}
	disjoint := union(v.unsure, "", v.sure) == v.unsure
	if !v.sure.fits(voters) || !v.unsure.fits(voters) || !disjoint {
		r.Fail()
	}
	return v
}
