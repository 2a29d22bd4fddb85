package compact

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// roundsPerAttempt bounds how long the swarm persists. The timer or a request opens
// a round that is a multiple of it, say round 8. If that ballot stalls, any node may
// rescue it by opening round 9, then 10, then 11, and after that the swarm gives up.
// So the round alone tells a node whether to go on, even if it has only just arrived.
const roundsPerAttempt = 4

// rescues is how often the present attempt has been rescued.
func (c *Compact) rescues() uint64 { return c.seen.Ballot.Round % roundsPerAttempt }

// rescuable reports whether the highest ballot is unfinished work that any node
// should take over if it stalls.
func (c *Compact) rescuable() bool {
	workBegun := c.draftsEpoch() || c.rescues() > 0
	roundsLeft := c.rescues() < roundsPerAttempt-1
	return workBegun && roundsLeft || c.wantsOnlyAnOwner()
}

// wantsOnlyAnOwner reports that the ballot has its quorum of promises, but that nobody
// has proposed again what some of those voters had accepted. That proposal may have been
// decided, and even shown by a node that is now gone. One more ballot will finish it, so
// the limit on rounds does not apply.
func (c *Compact) wantsOnlyAnOwner() bool {
	prior := c.seen.Prior
	return !c.seen.Drafted() && prior != paxos.Proposal{} && prior.Hash != paxos.NewTerm && c.node.Rule().Met(c.seen.Promises)
}

// openBallot starts a ballot if one is wanted and none is making progress.
func (c *Compact) openBallot(now time.Time) {
	round := c.seen.Ballot.Round
	switch {
	case c.shouldDraftAfresh(now):
		round++
	case round > 0 && c.silence(now) < c.ballotTimeout():
		return
	case c.yieldsToACall():
		return
	case c.rescuable():
		if c.silence(now) < c.ballotTimeout()+c.rescueBackOff() {
			return
		}
		round++
	case c.requestWantsBallot(now) || c.timerDue(now):
		round += roundsPerAttempt - c.rescues()
	case c.recoveryDue(now) || c.inquiryDue(now) || c.reseatingDue(now):
		c.openForSeat(round+roundsPerAttempt-c.rescues(), now)
		return
	default:
		return
	}
	c.openForEpoch(round, now)
}

// yieldsToACall reports that a homecoming is being led, by a ballot that this node has not heard of. Its neighbours may all be on earlier epochs.
func (c *Compact) yieldsToACall() bool { return c.seen.Ballot.Round == 0 && c.cfg.Sharing.Led() }

// ProposeNow opens a ballot without waiting for this node's turn, unless one has been
// opened in this term. Many nodes may do so at once; the highest ballot wins. It does
// nothing on a node that is not ready, or that compacts only on request.
func (c *Compact) ProposeNow() {
	if c.instance == nil || c.cfg.Every <= 0 || c.readySince.IsZero() {
		return
	}
	if c.node.Gossip().Ballot == (paxos.Ballot{}) {
		c.openForEpoch(roundsPerAttempt, c.host.Now())
	}
}

func (c *Compact) openForEpoch(round uint64, now time.Time) {
	c.open(round, now)
	c.forSeat = false
	c.log.Info("proposing the next epoch", "epoch", c.parent, "ballot", c.seen.Ballot)
}

func (c *Compact) open(round uint64, now time.Time) {
	for round <= c.lastRound {
		round += roundsPerAttempt
	}
	c.lastRound = round
	c.node.Open(round)
	c.leading, c.openedAt, c.heldBack = true, now, nil
	c.observe(now)
}

// rescueBackOff keeps rescuers apart. Those that hold the candidate go first, since they
// can finish without anyone folding again. The stalled ballot's owner goes last, since
// its cut may be the trouble. The wait grows with each rescue, in case the links are
// slower than they measured.
//
// A voter that has just given up its accept goes before them all. Only it knows that the next ballot is free.
func (c *Compact) rescueBackOff() time.Duration {
	if c.disownedIn == c.seen.Ballot {
		return 0
	}
	slots := (float64(c.turn) + c.jitter) * float64(1+c.rescues())
	wait := time.Duration(slots * float64(c.spreadTime()))
	if c.current == nil || !c.holds(c.current.result) {
		wait += c.ballotTimeout()
	}
	if c.node.Owns() {
		wait += c.ballotTimeout()
	}
	return wait
}

// requestWantsBallot reports whether an operator's request calls for a new ballot.
func (c *Compact) requestWantsBallot(now time.Time) bool {
	if c.defersRequests(now) || c.awaitsUplink() {
		return false
	}
	if c.leading && c.node.Owns() && !c.seen.Drafted() {
		return false // promises that are still to come will count for this one
	}
	backOff := time.Duration(c.jitter * float64(4*c.spreadTime()))
	if c.seen.Ballot.Round > 0 && c.silence(now) < c.ballotTimeout()+backOff {
		return false
	}
	return slices.ContainsFunc(c.requests, func(r *request) bool { return r.rounds < roundsPerAttempt })
}

// timerDue reports whether this node's turn to propose has come. Turns count from the
// latest reason to wait, so that nodes which all become ready at once, as when a
// partition heals, still go one by one.
func (c *Compact) timerDue(now time.Time) bool {
	if c.cfg.Every <= 0 || c.readySince.IsZero() || c.awaitsUplink() {
		return false
	}
	// Every condition must have held since the first in line had its turn.
	firstTurn := now.Add(-time.Duration(c.turn) * c.turnLength())
	// A neighbour that arrived late has yet to trade the changes since the cut, so it gets as long again.
	every := max(c.cfg.Every, min(2*c.lateness, rejoinWait))

	expired := firstTurn.Sub(c.began) >= every-c.headStart && !c.awaitsRejoiner(firstTurn, rejoinWait)
	hurried := !c.hurriedAt.IsZero() && !firstTurn.Before(c.hurriedAt)
	rested := c.seen.Ballot.Round == 0 || c.silence(firstTurn) >= c.promiseTimeout()+min(c.cfg.Every, retryEvery)
	ready := !firstTurn.Before(c.readySince)
	return (expired || hurried) && rested && ready
}

// noteLateness makes a short timer wait for members that are not neighbours. Depots that
// can only dial a hub are not one another's, so one could otherwise outrun the next for ever.
func (c *Compact) noteLateness(now time.Time) {
	age := now.Sub(c.began)
	shortTimer := 0 < c.cfg.Every && c.cfg.Every < rejoinWait
	if shortTimer && age < rejoinWait && c.cfg.AnyBehind != nil && c.cfg.AnyBehind(c.parent.Number) {
		c.lateness = age
	}
}

// turn says how many slots the named node lets pass before it proposes. Voters are
// ranked by a hash that changes with each epoch, and other nodes come last. The first
// few have a slot each, so that one goes alone even if many are away. The rest share
// slots that double in size, so that nobody waits long.
func turn(parent epoch.ID, voters []epoch.Voter, name string) int {
	const ownSlots = 8
	rank := len(voters)
	if epoch.Seat(voters, name) >= 0 {
		seed := xxh3.Hash(parent.Hash[:])
		mine := xxh3.HashStringSeed(name, seed)
		rank = 0
		for _, v := range voters {
			if xxh3.HashStringSeed(v.Name, seed) < mine {
				rank++
			}
		}
	}
	return min(rank, ownSlots) + bits.Len(uint(max(rank-ownSlots, 0)))
}

// awaitsRejoiner reports whether a neighbour is still on its way to this epoch,
// and the epoch is young enough to wait for it.
func (c *Compact) awaitsRejoiner(now time.Time, wait time.Duration) bool {
	behind := func(l *link) bool { return l.epoch.Number < c.parent.Number }
	return now.Sub(c.began) < wait && slices.ContainsFunc(c.links, behind)
}

// defersRequests keeps requests that follow one another from outrunning that neighbour.
func (c *Compact) defersRequests(now time.Time) bool {
	return c.awaitsRejoiner(now, min(rejoinWait, rejoinTrips*c.roundTrip))
}

// leadBallot takes this node's own ballot as far as it can go.
func (c *Compact) leadBallot(now time.Time) {
	if !c.leading || !c.node.Owns() {
		return
	}
	if c.forSeat && len(c.requests) == 0 {
		c.proposeTerm()
	} else if !c.awaitsClocks(now) && !c.awaitsSpareVoter(now) && !c.awaitsCloses(now) {
		c.draft(now)
	}
	c.observe(now)
	c.noteVotersTime()

	d := c.findDraft(c.seen.Draft)
	if d == nil || c.seen.Named() {
		return
	}
	joined := c.joined(d, now)
	if !c.isCleared(d) || c.proposeAnnounced(now) {
		return
	}
	hash, corroborated := d.corroborated()
	nobodyElseFolds := c.alone() || c.silence(now) >= c.witnessTimeout()
	switch {
	case c.cfg.Sharing.Shares(d.id):
		if joined != (epoch.Hash{}) {
			c.node.Name(joined)
		}
	case corroborated:
		c.propose(d, hash, now)
	case joined != epoch.Hash{}:
		c.propose(d, joined, now)
	case len(d.witnesses) > 0 && nobodyElseFolds:
		// This node can supply its own fold. Another's may be gone, or void because a hole has been filled since.
		c.propose(d, cmp.Or(d.result, d.witnesses[0].hash), now)
	}
	c.observe(now)
}

// awaitsCloses holds back the cut. Each writer closes its running totals as it hears of a ballot, and those whose
// change misses the cut stay in the snapshot, unsummed. In a large swarm most are on their way when the quorum is met.
func (c *Compact) awaitsCloses(now time.Time) bool {
	return c.rescues() == 0 && !c.alone() && now.Sub(c.openedAt) < c.closingTime() && !c.cfg.Sharing.Due() // whose hand-in takes as long
}

// canReuseDraft reports whether this node can supply the value that the swarm is already folding.
// A ballot that is free to have any value then has that one.
func (c *Compact) canReuseDraft() bool {
	d := c.current
	return d != nil && !c.disputed(d) && (c.folding == d || c.holds(d.result))
}

func (c *Compact) newValue(cut clock.Vector, dropping []clock.Dot) paxos.Value {
	voters, _ := c.markSeats(c.chooseVoters())
	agreed, doubt := c.holdTimeBack(c.spareDeadlines(c.chooseTime(c.host.Now())))
	return paxos.Value{
		Advance:  cut.Beyond(c.cut),
		Voters:   voters,
		Time:     agreed,
		Doubt:    doubt,
		Format:   c.store.NextFormat(),
		Dropping: dropping,
		Absent:   c.cfg.Absent(agreed + doubt),
	}
}
