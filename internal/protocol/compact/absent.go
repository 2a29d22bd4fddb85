package compact

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// With nearly half of the voters away, a few restarts leave no sure majority, and then nobody can recover. So while there
// still is one, it suspends the seats of some that are away, by a new term or with the next epoch. A voter that returns
// asks for its seat as one that has restarted does.
//
// Each suspended seat is one that cannot help if those in touch are lost in their turn. So no more are suspended
// than it takes, and none in a small swarm. See journal 150.
//
// The seat of a removed voter is vacated in the same way, since it would never again be part of a quorum of every voter.

const (
	// leastToSuspend is the smallest swarm, in voters, that suspends any.
	leastToSuspend = 10
	// Seats are suspended once fewer than one in lowSpare of the voters in touch could restart together, until one in fullSpare could.
	// Those in touch are a majority, so even the first is a tenth of the swarm.
	lowSpare, fullSpare = 5, 4
)

// reseating is this node's watch over the marks.
type reseating struct {
	checkedAt time.Time
	dueSince  time.Time // zero while they are as they should be
	givesBack bool      // all that is due is to end suspensions
}

// suspended is how many seats are, and when that last rose.
type suspended struct {
	seats int
	at    time.Time
}

func (s *suspended) note(seats int, now time.Time) {
	if seats > s.seats {
		s.at = now
	}
	s.seats = seats
}

// suspensions is how many of the seats must be suspended for the voters that are present to have so many to spare.
func suspensions(seats, present, spare int) int { return max(0, seats-(2*(present-spare)-1)) }

// markSeats marks a list of voters, for the next term or epoch. short reports that the present marks leave too few to spare.
func (c *Compact) markSeats(voters []epoch.Voter) (marked []epoch.Voter, short bool) {
	marked = slices.Clone(voters)
	var away []int // those that are suspended already come first
	seats := len(marked)
	for i, v := range marked {
		if c.store.Removed(v.Name) && c.store.HeedsMarks(v.Name) {
			marked[i].Writer = paxos.Vacant
			seats--
		} else if c.store.Removed(v.Name) {
			away = append(away, i)
		}
	}
	if len(marked) < leastToSuspend {
		return marked, false
	}
	if !c.knowsWhoIsAway() || !c.wordHasSpreadSince(c.suspended.at) { // whoever suspended them may know more
		for i, v := range marked {
			if c.isSuspended(v.Name) && !c.answered(v.Name) && v.Writer != paxos.Vacant {
				marked[i].Writer = paxos.Suspended
			}
		}
	}
	if !c.knowsWhoIsAway() {
		return marked, false
	}
	silent := c.store.Away()
	for _, v := range marked { // those that were kept count toward the number
		if v.Writer == paxos.Suspended && !c.wordHasSpreadSince(c.suspended.at) && !slices.Contains(silent, v.Name) {
			silent = append(silent, v.Name)
		}
	}
	for _, suspended := range []bool{true, false} {
		for _, name := range silent {
			if i := epoch.Seat(marked, name); i >= 0 && c.isSuspended(name) == suspended && !c.store.Removed(name) && !c.answered(name) {
				away = append(away, i)
			}
		}
	}
	present := seats - len(away)
	away = slices.DeleteFunc(away, func(i int) bool { return !c.store.HeedsMarks(marked[i].Name) })
	for _, i := range away[:min(len(away), suspensions(seats, present, present/fullSpare))] {
		marked[i].Writer = paxos.Suspended
	}
	return marked, 2*present > len(marked) && c.node.Rule().Suspended() < suspensions(seats, present, present/lowSpare)
}

// knowsWhoIsAway is false until word of every depot has had time to reach this node.
func (c *Compact) knowsWhoIsAway() bool {
	since := c.recovery.inTouchSince
	return !since.IsZero() && c.wordHasSpreadSince(since)
}

func (c *Compact) wordHasSpreadSince(moment time.Time) bool {
	return c.host.Now().Sub(moment) >= c.promiseTimeout()+time.Duration(len(c.voters))*wordTakesPerVoter
}

// answered reports whether a voter is known to be in touch, by the ballot that this node has a draft to make for.
func (c *Compact) answered(name string) bool {
	seat := epoch.Seat(c.voters, name)
	drafting := c.leading && c.node.Owns() && c.active()
	return name == c.cfg.Name || drafting && seat >= 0 && c.node.Gossip().Promises.Has(seat)
}

func (c *Compact) isSuspended(name string) bool {
	seat := epoch.Seat(c.voters, name)
	return seat >= 0 && c.term.Writer(c.voters[seat]) == paxos.Suspended
}

// Seats lists the voters, each with the writer whose votes are sure in this term, or with its mark.
func (c *Compact) Seats() []epoch.Voter {
	if c.instance == nil {
		return nil
	}
	seats := slices.Clone(c.voters)
	for i, v := range seats {
		seats[i].Writer = c.term.Writer(v)
	}
	return seats
}

// reseatingDue reports whether it is this voter's turn to open a ballot for a term with other marks.
func (c *Compact) reseatingDue(now time.Time) bool {
	r := &c.reseating
	if c.recovery.inTouchSince.IsZero() || !c.node.Sure() || c.awaitsVoters() {
		*r = reseating{}
		return false
	}
	if now.Sub(r.checkedAt) >= c.spreadTime() {
		more, fewer := c.wantsOtherMarks()
		if r.checkedAt, r.givesBack = now, !more; !more && !fewer {
			r.dueSince = time.Time{}
		} else if r.dueSince.IsZero() {
			r.dueSince = now
		}
	}
	pause := time.Duration(2*c.turn)*c.spreadTime() + c.recoveryPause()
	if r.givesBack {
		pause += giveBackWait
	}
	return !r.dueSince.IsZero() && now.Sub(r.dueSince) >= pause
}

// Vacating reports that a voter has been removed, and that its seat has yet to be marked, in a way that outlasts a restart.
func (c *Compact) Vacating() bool {
	return c.instance != nil && (c.wantsVacancy() || c.vacancyIsUnsaved())
}

// vacancyIsUnsaved reports a term that could not be decided again if every voter that is left restarted. Others are saved only with a vote.
func (c *Compact) vacancyIsUnsaved() bool {
	return c.term.Number > 0 && c.node.Voting() && !c.inThisTerm(c.disk.record) && c.node.Rule().Vacant() > 0
}

func (c *Compact) wantsVacancy() bool {
	return slices.ContainsFunc(c.voters, func(v epoch.Voter) bool {
		return c.store.Removed(v.Name) && c.store.HeedsMarks(v.Name) && c.term.Writer(v) != paxos.Vacant
	})
}

// wantsOtherMarks leaves a gap between suspending seats and giving them back, so that a link which comes and goes costs no term.
func (c *Compact) wantsOtherMarks() (more, fewer bool) {
	rule := c.node.Rule()
	if c.wantsVacancy() {
		return true, false
	}
	if len(c.voters) < leastToSuspend || rule.Suspended() == 0 && len(c.store.Away()) == 0 {
		return false, false
	}
	seats := c.Seats()
	if rule.Suspended() > 0 { // only then is it worth what may be a reading of the roster
		seats = c.latestSeats()
	}
	marked, short := c.markSeats(seats)
	next := paxos.NewRule(marked, paxos.Term{})
	return short && next.Suspended() > rule.Suspended(), rule.Suspended() > 0 && next.Suspended() == 0
}
