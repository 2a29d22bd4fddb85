package compact

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// A voter that has restarted is unsure, and a majority must be sure. So, left alone, restarts
// would use up the voters one by one. Each therefore opens a ballot as soon as it is in touch,
// for a new [paxos.Term] that seats its writer. That takes three trips across the swarm, and no fold.

// recovery is this node's progress toward being sure.
type recovery struct {
	inTouchSince time.Time // zero unless it hears a majority
	attempts     int       // in this epoch
	// settled says that it has been sure since it started, or has waited long enough for that.
	settled bool
}

// SetInTouch says whether the node hears a majority. Only then does it try to recover.
func (c *Compact) SetInTouch(inTouch bool) {
	if !inTouch {
		c.recovery.inTouchSince = time.Time{}
	} else if c.recovery.inTouchSince.IsZero() {
		c.recovery.inTouchSince = c.host.Now()
	}
}

// Recovering reports that this voter has just started, and can expect to be sure in a moment.
func (c *Compact) Recovering() bool { return c.instance != nil && !c.recovery.settled && c.wantsSeat() }

// Uncounted reports that this node is one of several voters, and that its vote does not count toward a majority yet.
// Whoever restarts voters in turn must wait for that to end.
func (c *Compact) Uncounted() bool {
	return c.instance != nil && len(c.voters) > 1 && epoch.Seat(c.voters, c.cfg.Name) >= 0 && !c.node.Sure()
}

// wantsSeat leaves out a sole voter, whose vote is every voter's.
func (c *Compact) wantsSeat() bool { return c.node.Voting() && !c.node.Sure() && len(c.voters) > 1 }

func (c *Compact) noteRecovery(now time.Time) {
	r := &c.recovery
	if r.settled || r.inTouchSince.IsZero() || !c.node.Voting() {
		return
	}
	noQuorum := !c.shortSince.IsZero() && c.silence(now) >= c.witnessTimeout()
	patience := c.promiseTimeout()
	if c.active() && c.draftsEpoch() && c.seen.Promises.Count() < len(c.voters) {
		patience = max(patience, maxFold) // it cannot recover until this ballot ends, and more restarts could take its quorum away
	}
	r.settled = !c.wantsSeat() || noQuorum || now.Sub(later(r.inTouchSince, c.began)) >= patience
}

// recoveryDue reports whether to open a ballot for a new term, given that no other is wanted.
func (c *Compact) recoveryDue(now time.Time) bool {
	r := c.recovery
	if r.inTouchSince.IsZero() || !c.wantsSeat() || c.awaitsVoters() {
		return false
	}
	if c.isSuspended(c.cfg.Name) && c.cfg.Sharing.Due() { // no quorum needs it, and it might outbid a leader that it has yet to hear of
		return false
	}
	pause := c.recoveryPause()
	return now.Sub(later(r.inTouchSince, c.termBegan)) >= pause && c.silence(now) >= pause
}

// recoveryPause lets a ballot for an epoch go first. It grows, since two machines
// under one name would take the seat from each other for ever.
func (c *Compact) recoveryPause() time.Duration {
	return min(c.spreadTime()<<min(c.recovery.attempts, 16), maxRecoveryPause)
}

// awaitsVoters reports that the last ballot lacks a quorum. Voters that return answer that one, so there is no need to ask again until they have.
func (c *Compact) awaitsVoters() bool {
	return c.seen.Ballot.Round > 0 && !c.node.Rule().Met(c.seen.Promises)
}

// Inquire has this voter find out, by a ballot for a new term, whether its epoch is still the newest at
// that moment. The zero time calls that off. If a successor may have been chosen, the ballot finishes it.
func (c *Compact) Inquire(at time.Time) {
	if c.instance != nil {
		c.inquireAt = at
	}
}

// NewestAt is a moment at which a quorum has shown this node that its epoch had no successor, or zero.
func (c *Compact) NewestAt() time.Time {
	if c.instance == nil {
		return time.Time{}
	}
	return c.newestAt
}

// LacksQuorum reports that the last ballot has had time to find a quorum, and has none.
func (c *Compact) LacksQuorum() bool {
	return c.instance != nil && !c.shortSince.IsZero() && c.host.Now().Sub(c.shortSince) >= c.promiseTimeout()
}

// inquiryDue has the voters take turns, since one answer usually ends all their inquiries.
func (c *Compact) inquiryDue(now time.Time) bool {
	if !c.newestAt.Before(c.inquireAt) || !c.node.Voting() || c.awaitsVoters() {
		return false
	}
	return now.Sub(later(c.inquireAt, c.termBegan)) >= time.Duration(1+c.turn)*c.ballotTimeout()
}

func (c *Compact) openForSeat(round uint64, now time.Time) {
	c.open(round, now)
	c.forSeat = true
	c.recovery.attempts++
	c.log.Info("asking the other voters for a new term", "epoch", c.parent, "sure", c.node.Sure(), "ballot", c.seen.Ballot)
}

// proposeTerm drafts and names this node's ballot, once it has its promises.
func (c *Compact) proposeTerm() {
	if c.node.Gossip().Drafted() {
		return
	}
	c.node.Draft(func() paxos.ValueID {
		c.newestAt = c.openedAt // none of a quorum had accepted anything
		return c.learnValue(paxos.Value{Voters: c.nextSeats()}).id
	})
	c.node.Name(paxos.NewTerm) // unless the draft had to be an earlier proposal, which has its name
}

// nextSeats lists the seats that are to differ from the parent's, and this node's, so that the list is never empty.
func (c *Compact) nextSeats() (seats []epoch.Voter) {
	marked, _ := c.markSeats(c.latestSeats())
	for seat, v := range marked {
		if v != c.voters[seat] || v.Name == c.cfg.Name {
			seats = append(seats, v)
		}
	}
	return seats
}

// latestSeats seats this writer, and the latest of every other voter that has answered as unsure, or is suspended.
func (c *Compact) latestSeats() []epoch.Voter {
	seats, latest := c.Seats(), paxos.Term{Seats: c.store.NextVoters()}
	for seat, v := range seats {
		if v.Name == c.cfg.Name {
			seats[seat].Writer = c.cfg.Writer
		} else if c.seen.Promises.Unsure(seat) || v.Writer == paxos.Suspended {
			seats[seat].Writer = latest.Writer(c.voters[seat])
		}
	}
	return seats
}

// followTerm moves on, if this term has decided on another.
func (c *Compact) followTerm() {
	if p, _ := c.node.Decided(); p.Hash == paxos.NewTerm {
		if d := c.findDraft(p.Value); d != nil {
			c.beginTerm(c.term.Next(d.value))
		}
	}
}

func (c *Compact) beginTerm(term paxos.Term) {
	c.enterTerm(c.succession, term)
	for _, r := range c.requests {
		r.waitingSince = c.termBegan
		r.rounds = 0
	}
	c.log.Debug("a new term has begun", "epoch", c.parent, "term", term.Number, "sure", c.node.Sure())
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
