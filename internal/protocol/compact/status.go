package compact

import (
	"fmt"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

const (
	damagedAlarm = "this node's vote file is damaged, so its votes count as those of an old disk; check its disk"
	forkAlarm    = "two successors of this epoch were accepted: every disk that knew of the first was rolled back"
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
	Promised int
	Accepted int
	Needed   int
	// Unsure names the voters who answered, but have restarted and have yet to
	// recover. Vouching for them lowers Needed.
	Unsure    []string
	Voting    bool // this node casts votes
	Suspended int  // seats
	// Stall is empty, or says why there is no next epoch and what to do about it.
	Stall  string
	Alarms []api.Alarm
}

// Status describes the vote.
func (c *Compact) Status() Status {
	if c.instance == nil {
		return Status{Phase: Idle}
	}
	gossip := c.node.Gossip()
	s := Status{
		Phase:     c.phase(),
		Promised:  gossip.Promises.Count(),
		Needed:    c.node.Rule().Needed(gossip.Promises),
		Unsure:    c.voterNames(gossip.Promises.Unsure),
		Voting:    c.node.Voting(),
		Stall:     c.stall(),
		Alarms:    c.alarms(),
		Suspended: c.node.Rule().Suspended(),
	}
	if gossip.Ballot != (paxos.Ballot{}) {
		s.Ballot = gossip.Ballot.String()
	}
	if gossip.Named() {
		s.Accepted = gossip.Accepts.Count()
		s.Needed = c.node.Rule().Needed(gossip.Accepts)
	}
	return s
}

func (c *Compact) phase() Phase {
	switch {
	case c.decided():
		return Decided
	case !c.active():
		return Idle
	case c.seen.Named():
		return Accepting
	case c.seen.Drafted():
		return Building
	}
	return Promising
}

// Imminent reports that a successor is expected soon, and that this node needs no more changes
// in order to get it. It is false again once that is committed, or the vote has been given up.
func (c *Compact) Imminent() bool {
	if c.instance == nil || !c.active() || c.decision.committed {
		return false
	}
	hasFolded := c.current != nil && c.current.result != epoch.Hash{}
	_, isKnown := c.expected()
	return c.folding != nil || hasFolded || isKnown && c.draftsEpoch()
}

// ProposedVoters has the list of voters in each value that this node has seen proposed for the next epoch.
func (c *Compact) ProposedVoters() (lists [][]epoch.Voter) {
	if c.instance == nil {
		return nil
	}
	for _, d := range c.drafts {
		if d.value.Format != 0 { // that of a new term has none, and lists only the seats that change
			lists = append(lists, d.value.Voters)
		}
	}
	return lists
}

func (c *Compact) alarms() (alarms []api.Alarm) {
	if c.decision.forked {
		alarms = append(alarms, api.Alarm{Code: api.AlarmFork, Text: forkAlarm})
	}
	if c.mismatchAlarm != "" {
		alarms = append(alarms, api.Alarm{Code: api.AlarmFoldMismatch, Text: c.mismatchAlarm})
	}
	if c.votesLost() {
		alarms = append(alarms, api.Alarm{Code: api.AlarmDamageFound, Text: damagedAlarm})
	}
	if c.disk.err != nil {
		alarms = append(alarms, api.Alarmf(api.AlarmCannotStore, "this node cannot vote: %v", c.disk.err))
	}
	return alarms
}

// noteShortfall follows whether ballots are finding a quorum. It goes by time and not by
// the end of an attempt, since requests may keep opening new ones.
func (c *Compact) noteShortfall(next paxos.Gossip, now time.Time) {
	rule := c.node.Rule()
	switch {
	case rule.Met(next.Promises):
		c.shortSince = time.Time{}
		c.earlierPromises = paxos.VoteSet{}
	case c.shortSince.IsZero():
		c.shortSince = now
	case next.Ballot.Round != c.seen.Ballot.Round:
		c.earlierPromises = c.seen.Promises
	}
}

// stall explains why no epoch is coming, if one is wanted. Every node on the epoch hears
// the same votes, so they all give the same account, whichever of them proposed. Voters
// that return answer the failed ballot, so the account also ends by itself.
func (c *Compact) stall() string {
	if c.decided() {
		return ""
	}
	const stalled = "compaction is stalled: "
	short := !c.shortSince.IsZero()
	switch {
	case c.LacksQuorum():
		promises := c.seen.Promises
		if c.earlierPromises.Count() > promises.Count() {
			promises = c.earlierPromises
		}
		return stalled + c.explainShortfall(promises)
	case !short && c.active():
		return "" // the present attempt may well succeed
	case c.unbuilt.Drafted():
		holders := c.unbuilt
		if !holders.Named() && c.announcement.Ballot == holders.Ballot {
			holders = c.announcement
		}
		lacking := c.voterNames(func(seat int) bool { return !holders.Named() || !holders.Accepts.Has(seat) })
		return stalled + fmt.Sprintf("enough voters answered, but too few could build or store the epoch. "+
			"Look for a full or failing disk in the alarms of %s, and then run: tideline compact", listSome(lacking))
	}
	age := c.host.Now().Sub(c.began) + c.headStart
	if c.cfg.Every > 0 && age > c.cfg.Every+overdueAfter {
		return stalled + fmt.Sprintf("an epoch is due every %v, and this node has seen none for %v. A node proposes one only while it is current. "+
			"If only this depot is cut off, mend its link. If half of the voters are out of touch (see: tideline members), "+
			"bring them back, or run tideline refound if they are gone for good", c.cfg.Every, age.Truncate(time.Minute))
	}
	return ""
}

// explainShortfall says what would turn these promises into a quorum.
func (c *Compact) explainShortfall(promises paxos.VoteSet) string {
	silent := c.voterNames(func(seat int) bool { return !promises.Has(seat) && !c.store.Removed(c.voters[seat].Name) })
	text := fmt.Sprintf("%d of %d voters answered, and %d are needed. ", promises.Count(), len(c.voters), c.node.Rule().Needed(promises))
	lead := "The rest have been removed. Since"
	if len(silent) > 0 {
		text, lead = text+fmt.Sprintf("Bring back %s (out of touch, or still joining). ", listSome(silent)), "Or, since"
	}
	if 2*promises.Count() <= len(c.voters) {
		return text + "If they are gone for good, run: tideline refound"
	}
	restarted := c.voterNames(func(seat int) bool { return promises.Unsure(seat) && !c.isSuspended(c.voters[seat].Name) })
	if seated := len(c.voterNames(func(seat int) bool { return promises.Has(seat) && !c.isSuspended(c.voters[seat].Name) })); seated < c.node.Rule().SureNeeded() {
		return text + fmt.Sprintf("%d of those that answered were suspended while they were away, and only the others can count them again. "+
			"If those are gone for good, run: tideline refound", promises.Count()-seated)
	}
	return text + lead + fmt.Sprintf(" a majority would do had these not restarted: %s, "+
		"run this, naming any whose disk was restored or replaced: tideline members vouch --all [--except NAME]", listSome(restarted))
}

func (c *Compact) voterNames(which func(seat int) bool) (names []string) {
	for seat, v := range c.voters {
		if which(seat) {
			names = append(names, v.Name)
		}
	}
	return names
}

// listSome keeps an alarm readable when hundreds of depots are away.
func listSome(names []string) string {
	const most = 10
	if len(names) <= most {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
}
