package mesh

import (
	"math/bits"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// roll is the roll call that tells a node whether a majority is within reach.
//
// Voters sign the current round in a bitmap, which neighbours merge. Whoever
// sees a majority in it has a proof, and from then on the proof travels instead
// of the bitmap. Any node starts the next round when this one is old, and the
// highest round wins. A group cut off from the majority still starts rounds,
// but can prove none of them, so its last proof ages and lapses.
//
// A proof's age leaves out its time on the wire, so one that went round in
// circles would stay young. That is why only a higher round's is ever taken.
type roll struct {
	voters []epoch.Voter
	own    int // this node's seat, or -1

	round    uint64
	began    time.Time // when this node first knew of the round
	signed   []byte    // a bit for each voter
	revision int       // counts changes of signed

	proven   uint64    // the highest round known to have had a majority
	provenAt time.Time // zero if none
	until    time.Time // when the proof lapses
	regained time.Time // when a proof last came after a lapse
}

// call is a node's view of the roll, as it tells a neighbour.
type call struct {
	round, proven uint64
	proofAge      time.Duration
	signed        []byte // empty if there is no news
}

// pace is how fast a roll call can go in this swarm.
type pace struct {
	period time.Duration // between rounds
	window time.Duration // how long a proof lasts
}

// maxPacedRoundTrip bounds how long a node that is cut off can call itself current. An
// estimate beyond it more likely comes from a burst of beats that a cut held up.
const maxPacedRoundTrip = 2 * time.Second

// pace allows each hop a beat and some round trips, there and back.
func (m *Mesh) pace() pace {
	var hops time.Duration = 1
	for reach := wantDegree + 1; reach < max(len(m.roll.voters), len(m.directory.all)); reach *= wantDegree - 2 {
		hops++
	}
	period := hops * 2 * beatEvery
	return pace{period, 2*time.Second + 2*period + hops*3*min(m.roundTrip, maxPacedRoundTrip)}
}

func (r *roll) holds(now time.Time) bool {
	return now.Before(r.until) || len(r.voters) == 1 && r.own == 0
}

// setVoters starts a round among new voters. The old proof runs its course,
// which covers the time that the others take to change lists too.
func (r *roll) setVoters(voters []epoch.Voter, own string, now time.Time, p pace) {
	r.voters, r.signed = voters, make([]byte, (len(voters)+7)/8)
	r.own = epoch.Seat(voters, own)
	r.begin(r.round+1, now, p)
}

func (r *roll) tick(now time.Time, p pace) {
	// An unproven round is given up too, or signatures could gather for hours.
	if age := now.Sub(r.began); age >= p.window || r.proven == r.round && age >= p.period-beatEvery/2 {
		r.begin(r.round+1, now, p)
	}
}

func (r *roll) begin(round uint64, now time.Time, p pace) {
	r.round, r.began = round, now
	clear(r.signed)
	r.revision++
	r.sign(r.own, now, p)
}

// sign marks a voter present: this node, or a neighbour that it has just heard.
// The second matters when the neighbour's epoch has another list of voters.
func (r *roll) sign(voter int, now time.Time, p pace) {
	if voter >= 0 && r.signed[voter/8]&(1<<(voter%8)) == 0 {
		r.signed[voter/8] |= 1 << (voter % 8)
		r.revision++
		r.count(now, p)
	}
}

func (r *roll) count(now time.Time, p pace) {
	n := 0
	for _, b := range r.signed {
		n += bits.OnesCount8(b)
	}
	if 2*n > len(r.voters) && r.proven < r.round {
		r.proven = r.round
		r.believe(now, now, p)
	}
}

func (r *roll) believe(at, now time.Time, p pace) {
	if at.After(r.provenAt) {
		r.provenAt = at
	}
	if until := at.Add(p.window); until.After(r.until) {
		if !now.Before(r.until) {
			r.regained = now
		}
		r.until = until
	}
}

// merge takes in the call of a neighbour that has the same voters.
func (r *roll) merge(c call, now time.Time, p pace) {
	if c.round > r.round {
		r.begin(c.round, now, p)
	}
	if c.proven > r.proven {
		r.proven = c.proven
		r.believe(now.Add(-c.proofAge), now, p)
	}
	if c.round != r.round || len(c.signed) != len(r.signed) {
		return
	}
	for i, b := range c.signed {
		if b&^r.signed[i] != 0 {
			r.signed[i] |= b
			r.revision++
		}
	}
	r.count(now, p)
}

// borrow takes the word of a neighbour on a newer epoch, whose voters have
// replaced this node's. Epochs only rise, so this cannot go in circles.
func (r *roll) borrow(c call, now time.Time, p pace) {
	if c.proven > 0 {
		r.believe(now.Add(-c.proofAge), now, p)
	}
}

func (r *roll) report(now time.Time) call {
	c := call{round: r.round, proven: r.proven}
	if r.proven > 0 {
		c.proofAge = now.Sub(r.provenAt)
	}
	if r.proven < r.round {
		c.signed = r.signed
	}
	return c
}
