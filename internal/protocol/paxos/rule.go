package paxos

import (
	"math"
	"math/bits"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// These marks take the place of a seat's writer, in an epoch's list of voters or in a [Term]. They
// hold for one term, and all who vote in it know them, so each term is a run of Paxos with one rule.
//
// A node of protocol 9 takes a mark for some writer that has stopped, and so waits for a quorum that is also one here.
// But its own seat must never be marked, since vouching would then make its vote sure.
const (
	// Suspended is for a voter that is away. Its votes are unsure, whoever vouches for it, and the sure majority is one of the other seats.
	Suspended clock.WriterID = math.MaxUint64 - iota
	// Vacant is for a voter that has been removed. It casts no votes, and a quorum of every voter does without it.
	Vacant
)

// Rule says which vote sets are quorums in one term.
type Rule struct {
	Voters            int
	suspended, vacant bitmap
}

// NewRule is the rule for the successor of an epoch with those voters.
func NewRule(voters []epoch.Voter, t Term) Rule {
	r := Rule{Voters: len(voters)}
	for seat, v := range voters {
		switch t.Writer(v) {
		case Suspended:
			r.suspended = union(r.suspended, only(seat), "")
		case Vacant:
			r.vacant = union(r.vacant, only(seat), "")
		}
	}
	return r
}

// Suspended is the number of seats with that mark.
func (r Rule) Suspended() int { return r.suspended.count() }

// Vacant is the number of seats with that mark.
func (r Rule) Vacant() int { return r.vacant.count() }

// SureNeeded is a majority of the seats that have no mark.
func (r Rule) SureNeeded() int { return (r.Voters-r.Suspended()-r.Vacant())/2 + 1 }

// Needed is the size that a quorum must have, given a set's unsure votes.
//
// Two quorums must share a voter that remembers the first. A sure voter does
// remember, so sure votes need only be a majority of those that can be sure. Any number of unsure voters may
// have forgotten, so they add nothing to that. They count only once every voter has
// voted, because the quorum then has whichever disk still remembers.
//
// Whatever the marks, a quorum is also a majority of all the voters. So a minority never makes an epoch, and each is on most disks.
func (r Rule) Needed(v VoteSet) int {
	sure, all := 0, 0
	for i := range max(len(v.sure), len(v.unsure)) {
		sure += bits.OnesCount8(v.sure.at(i) &^ r.vacant.at(i) &^ r.suspended.at(i))
		all += bits.OnesCount8((v.sure.at(i) | v.unsure.at(i)) &^ r.vacant.at(i))
	}
	toRemember := min(r.SureNeeded()-sure, r.Voters-r.Vacant()-all)
	return v.Count() + max(toRemember, r.Voters/2+1-all)
}

// Met reports whether the votes are a quorum. More votes never undo that.
func (r Rule) Met(v VoteSet) bool { return r.Voters > 0 && v.Count() >= r.Needed(v) }
