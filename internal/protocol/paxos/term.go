package paxos

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Term is one run of Paxos. It decides either the epoch's successor, or that there is to
// be another term, in which some seats have new writers. An epoch's vote begins with the
// zero Term.
//
// This is how a voter that may have forgotten recovers. Once a term has decided on
// another, it is certain to have chosen no successor, so nothing that was said in it
// matters any more. And a writer that the decision names was running before the new term
// began, so it has missed nothing of that one.
//
// It would not do for the voter to ask a majority what they have promised and accepted,
// as in Viewstamped Replication. A vote that it has forgotten may still be on its way, and
// join later ones in a quorum (Michael and others, "Recovering Shared Objects Without
// Stable Storage", 2017).
type Term struct {
	Number uint64
	// Seats lists, in order of name, the voters whose writer is not the one that the parent names.
	Seats []epoch.Voter
}

// NewTerm takes the place of a snapshot's hash in a proposal to begin another term. The
// voters of that proposal's [Value] are the term's seats.
var NewTerm = epoch.Hash{len(epoch.Hash{}) - 1: 1}

// Writer is the one writer whose votes are sure in the seat of one of the parent's voters.
func (t Term) Writer(v epoch.Voter) clock.WriterID {
	if i := epoch.Seat(t.Seats, v.Name); i >= 0 {
		return t.Seats[i].Writer
	}
	return v.Writer
}

// Next is the term that follows once t has decided on [NewTerm] with that value.
func (t Term) Next(v Value) Term { return Term{Number: t.Number + 1, Seats: v.Voters} }
