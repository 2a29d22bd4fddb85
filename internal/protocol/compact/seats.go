package compact

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// A proposer lists the next voters from its own roster, and may not have heard of a removal. An epoch that seated too
// many removed depots would be the last. Voters cannot refuse to accept it, since a proposal that even its owner alone
// has accepted may have to be made again. So a draft that changes the seats gets no hash until a majority has cleared it.
//
// A removal asks a majority about the drafts that they have seen, once those know of it. That majority and this
// one share a voter. So either the removal takes account of the draft, or the draft is never proposed.
//
// This only keeps a hash back, and narrows a choice that Paxos leaves free. It has no bearing on there being one successor.

// review is what the voters have said of a draft's seats.
type review struct {
	cleared  paxos.VoteSet // those who knew of no reason against them
	objected bool          // some voter did
}

func (r review) merge(o review) review {
	return review{r.cleared.Merge(o.cleared), r.objected || o.objected}
}

// mayPropose reports whether a draft's seats need no more review.
func (c *Compact) mayPropose(d *draft) bool {
	return 2*d.review.cleared.Count() > len(c.voters) || epoch.SameSeats(d.value.Voters, c.voters)
}

// disputed reports that a draft may never get that far.
func (c *Compact) disputed(d *draft) bool { return d.review.objected && !c.mayPropose(d) }

// reviewSeats has this voter say, once, what it makes of the highest ballot's draft.
func (c *Compact) reviewSeats() {
	d := c.findDraft(c.seen.Draft)
	if d == nil || d.reviewed || c.seen.Named() || !c.node.Voting() || c.mayPropose(d) {
		return
	}
	d.reviewed = true
	if c.store.MaySeat(d.value.Voters) {
		c.hearReview(d, review{cleared: paxos.Single(epoch.Seat(c.voters, c.cfg.Name), true)})
	} else {
		c.hearReview(d, review{objected: true})
	}
}

func (c *Compact) hearReview(d *draft, r review) {
	if sum := d.review.merge(r); sum != d.review && !c.mayPropose(d) {
		d.review = sum
		c.markActive(c.host.Now())
	}
}

// chooseVoters leaves the seats as they are, if this node knows no better than a draft that is disputed.
func (c *Compact) chooseVoters() []epoch.Voter {
	next := c.store.NextVoters()
	if i := c.needlessNewcomer(next); i >= 0 {
		next = slices.Delete(slices.Clone(next), i, i+1)
	}
	if !slices.ContainsFunc(c.drafts, func(d *draft) bool { return c.disputed(d) && epoch.SameSeats(d.value.Voters, next) }) {
		return next
	}
	return KeepSeats(c.voters, next)
}

// needlessNewcomer finds a lone newcomer whose seat would only do harm, or returns -1. That is while the voters that have
// answered are a bare majority: with its seat, the next epoch would need all of them, and the newcomer too.
func (c *Compact) needlessNewcomer(next []epoch.Voter) int {
	newcomer, answered := -1, 0
	for i, v := range next {
		if seat := epoch.Seat(c.voters, v.Name); seat < 0 {
			newcomer = i
		} else if c.seen.Promises.Has(seat) {
			answered++
		}
	}
	isOnlyNewcomer := !slices.ContainsFunc(next[:max(newcomer, 0)], func(v epoch.Voter) bool { return epoch.Seat(c.voters, v.Name) < 0 })
	if someAreSilent := answered < len(next)-1; isOnlyNewcomer && someAreSilent && 2*answered == len(next) {
		return newcomer
	}
	return -1
}

// awaitsSpareVoter holds back the draft while one more answer would get that newcomer its seat.
func (c *Compact) awaitsSpareVoter(now time.Time) bool {
	mayDraft := !c.seen.Drafted() && c.node.Rule().Met(c.seen.Promises)
	return mayDraft && c.silence(now) < c.witnessTimeout() && c.needlessNewcomer(c.store.NextVoters()) >= 0
}

// KeepSeats returns the present voters, under the writers that next has for them.
func KeepSeats(present, next []epoch.Voter) []epoch.Voter {
	kept := slices.Clone(present)
	for seat, v := range kept {
		kept[seat].Writer = paxos.Term{Seats: next}.Writer(v)
	}
	return kept
}
