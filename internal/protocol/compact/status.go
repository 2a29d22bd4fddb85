package compact

import (
	"fmt"

	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

const (
	damagedAlarm = "this node's vote file is damaged, so it abstains until the next epoch; check its disk"
	forkAlarm    = "two successors of this epoch were accepted: more disks were rolled back than the quorum allows for"
)

// Phase says how far the vote on the next epoch has come.
type Phase string

// The phases, in order.
const (
	Idle      Phase = "idle"
	Promising Phase = "promising"
	Building  Phase = "building"
	Accepting Phase = "accepting"
	Decided   Phase = "decided"
)

// Status is the vote on the next epoch as this node sees it, for operators. The
// counts are those of the last ballot, and outlast it to show why it failed.
type Status struct {
	Phase    Phase
	Ballot   string
	Voters   int
	Promised int
	Accepted int
	Needed   int
	// Unsure names the voters who answered but have restarted since the epoch
	// was made. Vouching for them lowers Needed.
	Unsure []string
	Voting bool // this node casts votes
	Alarms []string
}

// Status describes the vote.
func (c *Compact) Status() Status {
	if c.term == nil {
		return Status{Phase: Idle}
	}
	news := c.node.News()
	s := Status{
		Phase: c.phase(), Voters: len(c.voters), Promised: news.Promises.Count(),
		Voting: c.node.Voting(), Alarms: c.alarms(),
	}
	if news.Ballot != (paxos.Ballot{}) {
		s.Ballot = news.Ballot.String()
	}
	counting := news.Promises
	if news.Named() {
		s.Accepted, counting = news.Accepts.Count(), news.Accepts
	}
	s.Needed = c.node.Rule().Needed(counting)
	for seat, v := range c.voters {
		if news.Promises.Unsure(seat) {
			s.Unsure = append(s.Unsure, v.Name)
		}
	}
	return s
}

func (c *Compact) phase() Phase {
	switch _, decided := c.node.Decided(); {
	case decided:
		return Decided
	case c.unpin == nil:
		return Idle
	case c.seen.Named():
		return Accepting
	case c.seen.Drafted():
		return Building
	}
	return Promising
}

func (c *Compact) alarms() (alarms []string) {
	if c.forked {
		alarms = append(alarms, forkAlarm)
	}
	if c.mismatch != "" {
		alarms = append(alarms, c.mismatch)
	}
	if c.votesLost() {
		alarms = append(alarms, damagedAlarm)
	}
	if c.disk.err != nil {
		alarms = append(alarms, fmt.Sprintf("this node cannot vote: %v", c.disk.err))
	}
	return alarms
}
