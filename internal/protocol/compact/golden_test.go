package compact

import (
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func TestGoldenFrames(t *testing.T) {
	golden.Protocols(t, "frames", func(_ *testing.T, frames *golden.File, version host.Version) {
		gossip := paxos.Gossip{
			Ballot: sampleProposal.Ballot, Promises: paxos.Single(1, false), Draft: sampleValue.ID(),
			Proposal: sampleProposal, Accepts: paxos.Single(1, true),
		}
		frames.Add("ping", message{parent: sampleParent, ping: true, pong: true, progress: 3}.encode())
		frames.Add("ballot", message{
			parent: sampleParent, value: &sampleValue, gossip: gossip,
			draft: sampleValue.ID(), witnesses: []witness{{7, epoch.Hash{2}}}, review: review{paxos.Single(0, true), true},
		}.encode())
		frames.Add("clocks", message{parent: sampleParent, clocks: clockSample{round: 4, readings: []reading{{7, 1_800_000_000_000}}}}.encode())
		frames.Add("term", message{parent: sampleParent, term: 2, seats: sampleValue.Voters}.encode())
		if version > host.Version11 {
			held := announcement{Ballot: sampleProposal.Ballot, Proposal: sampleProposal, Accepts: paxos.Single(1, true)}
			frames.Add("announcement", message{parent: sampleParent, announcement: held}.encode())
		}
	})
}

func TestGoldenVote(t *testing.T) {
	var vote golden.File
	record := paxos.Record{Parent: sampleParent, Term: 2, Promised: sampleProposal.Ballot, Accepted: sampleProposal}
	vote.AddLine("version %d", voteVersion)
	vote.Add("vote", encodeVote(record, sampleValue.Voters, 3, &sampleValue, epoch.Hash{}))
	vote.Add("an absentee's", encodeVote(record, nil, 0, &sampleValue, epoch.Hash{4}))
	vote.Check(t, "vote")
}
