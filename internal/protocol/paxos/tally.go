package paxos

import "math/bits"

// Slack is how many voters may silently lose votes in one epoch without harm:
// a tenth, and at least one.
func Slack(voters int) int { return max(1, voters/10) }

// Rule says which tallies are quorums.
type Rule struct{ Voters, Slack int }

// Needed is the size that a quorum must have, given a tally's unsure votes.
//
// Two quorums must share a voter who remembers the first. A sure voter does,
// so sure votes need only be a majority. Each unsure vote may be one that has
// forgotten, and asks for one more, until the overlap is beyond the slack.
func (r Rule) Needed(t Tally) int {
	return min(r.Voters, r.Voters/2+1+min(t.unsure.count(), r.Slack))
}

// Met reports whether the tally is a quorum. More votes never undo that.
func (r Rule) Met(t Tally) bool { return r.Voters > 0 && t.Count() >= r.Needed(t) }

// Tally is a set of votes, by the voters' positions. It is immutable, and equal
// tallies are ==.
type Tally struct {
	// Invariant: they are disjoint. Who has voted both ways counts as sure.
	sure, unsure bitmap
}

// Single is one vote.
func Single(seat int, sure bool) Tally {
	b := make([]byte, seat/8+1)
	b[seat/8] = 1 << (seat % 8)
	if sure {
		return Tally{sure: bitmap(b)}
	}
	return Tally{unsure: bitmap(b)}
}

// Count is the number of voters who have voted.
func (t Tally) Count() int { return t.sure.count() + t.unsure.count() }

// Unsure reports whether that voter has voted, and only unsurely.
func (t Tally) Unsure(seat int) bool { return t.unsure.at(seat/8)>>(seat%8)&1 == 1 }

// Includes reports whether o would add nothing to t.
func (t Tally) Includes(o Tally) bool {
	for i := range max(len(o.sure), len(o.unsure)) {
		if (o.sure.at(i)|o.unsure.at(i)&^t.unsure.at(i))&^t.sure.at(i) != 0 {
			return false
		}
	}
	return true
}

// Merge returns the votes of both.
func (t Tally) Merge(o Tally) Tally {
	if t.Includes(o) {
		return t
	}
	sure := union(t.sure, o.sure, "")
	return Tally{sure, union(t.unsure, o.unsure, sure)}
}

// bitmap has position i in bit i%8 of byte i/8, and never ends in a zero byte.
type bitmap string

func (b bitmap) at(i int) byte {
	if i < len(b) {
		return b[i]
	}
	return 0
}

func (b bitmap) count() (n int) {
	for i := range len(b) {
		n += bits.OnesCount8(b[i])
	}
	return n
}

// fits reports whether b is well formed and has no position from seats on.
func (b bitmap) fits(seats int) bool {
	last := len(b) - 1
	return last < 0 || b[last] != 0 && last*8+bits.Len8(b[last]) <= seats
}

func union(a, b, except bitmap) bitmap {
	out := make([]byte, max(len(a), len(b)))
	end := 0
	for i := range out {
		if out[i] = (a.at(i) | b.at(i)) &^ except.at(i); out[i] != 0 {
			end = i + 1
		}
	}
	return bitmap(out[:end])
}
