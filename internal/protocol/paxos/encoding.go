package paxos

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// maxRound is beyond any honest count, and leaves room to go on counting.
const maxRound = 1 << 62

// Append adds the encoding of the news to b.
func (n News) Append(b []byte) []byte {
	b = n.Prior.append(n.Promises.append(n.Ballot.append(b)))
	if b = wire.AppendBool(b, n.Drafted()); n.Drafted() {
		b = append(b, n.Draft[:]...)
	}
	return n.Accepts.append(n.Proposal.append(b))
}

// ReadNews is the inverse of [News.Append], for an epoch with so many voters.
// It refuses news that no node could have made.
func ReadNews(r *wire.Reader, voters int) News {
	n := News{Ballot: readBallot(r), Promises: readTally(r, voters), Prior: readProposal(r)}
	if r.Bool() {
		n.Draft = ReadValueID(r)
	}
	n.Proposal, n.Accepts = readProposal(r), readTally(r, voters)
	if n.Ballot == (Ballot{}) && n != (News{}) ||
		n.Proposal == (Proposal{}) && n.Accepts != (Tally{}) ||
		n.Prior.Ballot.Compare(n.Ballot) > 0 || n.Proposal.Ballot.Compare(n.Ballot) > 0 {
		r.Fail()
	}
	return n
}

// Append adds the record's encoding to b.
func (r Record) Append(b []byte) []byte {
	return r.Accepted.append(r.Promised.append(r.Parent.Append(b)))
}

// ReadRecord is the inverse of [Record.Append].
func ReadRecord(r *wire.Reader) Record {
	return Record{epoch.ReadID(r), readBallot(r), readProposal(r)}
}

func (b Ballot) append(to []byte) []byte {
	if to = wire.AppendUvarint(to, b.Round); b.Round == 0 {
		return to
	}
	return wire.AppendUint64(to, uint64(b.Writer))
}

func readBallot(r *wire.Reader) (b Ballot) {
	if b.Round = r.Uvarint(); b.Round > maxRound {
		r.Fail()
	}
	if b.Round != 0 {
		b.Writer = clock.WriterID(r.Uint64())
	}
	return b
}

func (p Proposal) append(b []byte) []byte {
	if b = p.Ballot.append(b); p.Ballot.Round == 0 {
		return b
	}
	return append(append(b, p.Value[:]...), p.Hash[:]...)
}

func readProposal(r *wire.Reader) (p Proposal) {
	if p.Ballot = readBallot(r); p.Ballot.Round != 0 {
		p.Value, p.Hash = ReadValueID(r), epoch.ReadHash(r)
	}
	return p
}

func (t Tally) append(b []byte) []byte {
	return wire.AppendString(wire.AppendString(b, string(t.sure)), string(t.unsure))
}

func readTally(r *wire.Reader, voters int) Tally {
	t := Tally{bitmap(r.Text()), bitmap(r.Text())}
	if !t.sure.fits(voters) || !t.unsure.fits(voters) || union(t.unsure, "", t.sure) != t.unsure {
		r.Fail()
	}
	return t
}
