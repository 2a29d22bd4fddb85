package mesh

import (
	"math/bits"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// noSeat is the seat of a node that does not count toward a majority.
const noSeat = -1

// lease is the quorum lease: a node's reason to believe, for the next few seconds, that
// a majority of the voters is within reach. It is like Raft's check of its quorum, but
// every node makes it, and most of the voters are several hops away.
//
// Time is cut into numbered rounds. Voters sign the current round in a bitmap, which
// neighbours merge. Whoever sees a majority in it has a proof, which grants the lease,
// and from then on the proof travels instead of the bitmap. Any node starts the next
// round when this one is old, and the highest round wins. A group that is cut off from
// the majority still starts rounds, but can prove none of them, so its lease runs out.
//
// A proof's age leaves out its time on the wire, so one that went round in
// circles would stay young. That is why only a higher round's is ever taken.
//
// No vote or write depends on the lease. It decides whether a node calls itself stale.
type lease struct {
	voters []epoch.Voter
	own    int // this node's seat among them, or noSeat
	// newcomers lists the seats of those whom the epoch does not name yet.
	newcomers []int
	removed   []int // the seats of [Self.Removed]

	round    uint64
	began    time.Time // when this node first knew of the round
	signed   []byte    // a bit for each voter
	oldest   time.Time // no signature in signed was made before this
	revision int       // counts changes of signed

	proven   uint64    // the highest round known to have had a majority
	provenAt time.Time // zero if none
	until    time.Time // when the lease runs out
	regained time.Time // when a proof last came after it had run out
	resumed  time.Time // when a heartbeat last made it hold again, whatever had ended it

	// heardSince is a moment since which every voter of some majority has been heard, or
	// zero. Unlike provenAt it is never too late: each hop is charged a whole round trip.
	// A node with an empty disk relies on that to tell word from before its start.
	heardSince time.Time
	// heardAnyone is when the last heartbeat came.
	heardAnyone time.Time
}

// leaseReport is a node's lease, as it tells a neighbour.
type leaseReport struct {
	round, proven uint64
	proofAge      time.Duration
	// heardMajority says that heardSince is set, and majorityAge is its age.
	heardMajority bool
	majorityAge   time.Duration
	signed        []byte        // empty if the neighbour has no need of it
	signedAge     time.Duration // of the oldest signature in signed
}

// pace is how fast rounds can go in this swarm.
type pace struct {
	period   time.Duration // between rounds
	duration time.Duration // how long a proof grants the lease
}

// pace allows each hop a heartbeat and some round trips, there and back.
func (m *Mesh) pace() pace {
	nodes := max(len(m.lease.voters), len(m.directory.all))
	var hops time.Duration = 1
	for reach := wantDegree + 1; reach < nodes; reach *= wantDegree - 2 {
		hops++
	}
	period := hops * 2 * heartbeatEvery
	onTheWire := hops * 3 * min(m.roundTrip, maxLeaseRoundTrip)
	return pace{period: period, duration: leaseMargin + 2*period + onTheWire}
}

func (q *lease) soleVoter() bool { return len(q.voters) == 1 && q.own == 0 }

// holds does not go by proofs alone, since one may be made after a cut from signatures made before it.
func (q *lease) holds(now time.Time) bool {
	inTouch := now.Sub(q.heardSince) < maxLease && now.Sub(q.heardAnyone) < maxLeaseAlone
	return now.Before(q.until) && inTouch || q.soleVoter()
}

// setVoters starts a round among new voters. The old proof runs its course,
// which covers the time that the others take to change lists too.
func (q *lease) setVoters(self Self, own int, now time.Time, p pace) {
	seats := func(some []epoch.Voter) (seats []int) {
		for _, v := range some {
			seats = append(seats, epoch.Seat(self.Voters, v.Name))
		}
		return seats
	}
	q.voters, q.own = self.Voters, own
	q.newcomers, q.removed = seats(self.Newcomers), seats(self.Removed)
	q.signed = make([]byte, (len(q.voters)+7)/8)
	q.begin(q.round+1, now, p)
}

func (q *lease) tick(now time.Time, p pace) {
	age := now.Sub(q.began)
	renewalDue := q.proven == q.round && age >= p.period-heartbeatEvery/2
	// An unproven round is given up too, or signatures could gather for hours.
	if renewalDue || age >= p.duration {
		q.begin(q.round+1, now, p)
	}
}

func (q *lease) begin(round uint64, now time.Time, p pace) {
	q.round = round
	q.began = now
	q.oldest = now
	clear(q.signed)
	q.revision++
	q.sign(q.own, now, now, p)
}

// sign marks a voter as heard at a moment: this node, or a neighbour that has just sent
// a heartbeat. The second matters when the neighbour's epoch has another list of voters.
func (q *lease) sign(seat int, heard, now time.Time, p pace) {
	if seat == noSeat {
		return
	}
	bit := byte(1) << (seat % 8)
	if q.signed[seat/8]&bit != 0 {
		return
	}
	q.signed[seat/8] |= bit
	q.oldest = earlier(q.oldest, heard)
	q.revision++
	q.count(now, p)
}

// signedByMajority wants one both of this epoch's voters and of the next one's, as joint consensus does.
func (q *lease) signedByMajority() bool {
	signatures := 0
	for _, b := range q.signed {
		signatures += bits.OnesCount8(b)
	}
	majorityWithout := func(seats []int) bool {
		left := signatures
		for _, seat := range seats {
			left -= int(q.signed[seat/8] >> (seat % 8) & 1)
		}
		return 2*left > len(q.voters)-len(seats)
	}
	return majorityWithout(q.newcomers) && majorityWithout(q.removed)
}

func (q *lease) count(now time.Time, p pace) {
	if q.proven < q.round && q.signedByMajority() {
		q.proven = q.round
		q.heardSince = later(q.heardSince, q.oldest)
		q.grant(now, now, p)
	}
}

// grant extends the lease on the strength of a proof made at provenAt.
func (q *lease) grant(provenAt, now time.Time, p pace) {
	q.provenAt = later(q.provenAt, provenAt)
	until := provenAt.Add(p.duration)
	if !until.After(q.until) {
		return
	}
	if !now.Before(q.until) {
		q.regained = now
	}
	q.until = until
}

// merge takes in the report of a neighbour that has the same voters, made after notBefore.
func (q *lease) merge(r leaseReport, notBefore, now time.Time, p pace) {
	q.hearOfMajority(r, notBefore)
	if r.round > q.round {
		q.begin(r.round, now, p)
	}
	if r.proven > q.proven {
		q.proven = r.proven
		q.grant(now.Add(-r.proofAge), now, p)
	}
	if r.round != q.round || len(r.signed) != len(q.signed) {
		return
	}
	for i, b := range r.signed {
		if b&^q.signed[i] != 0 {
			q.signed[i] |= b
			q.oldest = earlier(q.oldest, notBefore.Add(-r.signedAge))
			q.revision++
		}
	}
	q.count(now, p)
}

// borrow takes the word of a neighbour on a newer epoch, whose voters have
// replaced this node's. Epochs only rise, so this cannot go in circles.
func (q *lease) borrow(r leaseReport, notBefore, now time.Time, p pace) {
	q.hearOfMajority(r, notBefore)
	if r.proven > 0 {
		q.grant(now.Add(-r.proofAge), now, p)
	}
}

func (q *lease) hearOfMajority(r leaseReport, notBefore time.Time) {
	if r.heardMajority {
		q.heardSince = later(q.heardSince, notBefore.Add(-r.majorityAge))
	}
}

func (q *lease) report(now time.Time) leaseReport {
	r := leaseReport{round: q.round, proven: q.proven}
	if q.proven > 0 {
		r.proofAge = now.Sub(q.provenAt)
	}
	if q.soleVoter() {
		r.heardMajority = true
	} else if !q.heardSince.IsZero() {
		r.heardMajority = true
		r.majorityAge = now.Sub(q.heardSince)
	}
	if q.proven < q.round {
		r.signed = q.signed
		r.signedAge = now.Sub(q.oldest)
	}
	return r
}
