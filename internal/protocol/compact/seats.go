package compact

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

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
