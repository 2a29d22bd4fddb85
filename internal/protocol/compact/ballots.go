package compact

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// roundsPerAttempt bounds how long the swarm persists. The timer or a request
// opens a round that is a multiple of it; whoever rescues a stalled ballot opens
// the next round, until those run out. So the round itself tells every node
// whether to go on, even one that has only just arrived.
const roundsPerAttempt = 4

// rescuable reports whether the highest ballot is unfinished work that any node
// should take over if it stalls.
func (c *Compact) rescuable() bool {
	rescues := c.seen.Ballot.Round % roundsPerAttempt
	return (c.seen.Drafted() || rescues > 0) && rescues < roundsPerAttempt-1 || c.wantsOnlyAnOwner()
}

// wantsOnlyAnOwner reports that the ballot has its quorum of promises, but that nobody has
// made again the proposal that came with them. That may have been decided, and even shown
// by a node that is now gone. One more ballot will finish it, so rounds are not counted.
func (c *Compact) wantsOnlyAnOwner() bool {
	return !c.seen.Drafted() && c.seen.Prior != paxos.Proposal{} && c.node.Rule().Met(c.seen.Promises)
}

// open starts a ballot if one is wanted and none is making progress.
func (c *Compact) open(now time.Time) {
	round := c.seen.Ballot.Round
	quiet := now.Sub(c.activeAt)
	switch {
	case round > 0 && quiet < c.patience():
		return
	case c.rescuable():
		if quiet < c.patience()+c.backOff() {
			return
		}
		round++
	case c.requested(now, quiet) || c.timerDue(now):
		round += roundsPerAttempt - round%roundsPerAttempt
	default:
		return
	}
	for round <= c.lastRound {
		round += roundsPerAttempt
	}
	c.lastRound = round
	c.node.Open(round)
	c.leading = true
	c.notice(now)
	c.log.Info("proposing the next epoch", "epoch", c.parent, "ballot", c.seen.Ballot)
}

// backOff keeps rescuers apart, and lets those who hold the candidate go first:
// they can finish without anyone folding again. The stalled ballot's owner goes
// last, since its cut may be the trouble. The wait grows with each rescue, in
// case the links are slower than they measured.
func (c *Compact) backOff() time.Duration {
	slots := (float64(c.turn) + c.jitter) * float64(1+c.seen.Ballot.Round%roundsPerAttempt)
	wait := time.Duration(slots * float64(c.crossing()))
	if c.current == nil || !c.holds(c.current.result) {
		wait += c.patience()
	}
	if c.node.Owns() {
		wait += c.patience()
	}
	return wait
}

// requested reports whether a request calls for a new ballot.
func (c *Compact) requested(now time.Time, quiet time.Duration) bool {
	if c.defersRequests(now) {
		return false
	}
	if c.leading && c.node.Owns() && !c.seen.Drafted() {
		return false // promises that are still to come will count for this one
	}
	if c.seen.Ballot.Round > 0 && quiet < c.patience()+time.Duration(c.jitter*float64(4*c.crossing())) {
		return false
	}
	return slices.ContainsFunc(c.requests, func(r *request) bool { return r.rounds < roundsPerAttempt })
}

// timerDue reports whether this node's turn has come. Turns count from the
// latest reason to wait, so that nodes which all become ready at once, as when
// a partition heals, still go one by one.
func (c *Compact) timerDue(now time.Time) bool {
	if c.cfg.Every <= 0 || c.readySince.IsZero() {
		return false
	}
	slot := min(c.cfg.Every/4, 2*time.Second) + 2*c.crossing()
	from := now.Add(-time.Duration(c.turn) * slot)
	// A latecomer has yet to trade the changes since the cut, so it gets as long again.
	every := max(c.cfg.Every, min(2*c.lateness, rejoinWait))
	expired := from.Sub(c.began) >= every && !c.awaitsRejoiner(from) || !c.hurried.IsZero() && !from.Before(c.hurried)
	rested := c.seen.Ballot.Round == 0 || from.Sub(c.activeAt) >= c.promiseWait()+min(c.cfg.Every, retryEvery)
	return expired && rested && !from.Before(c.readySince)
}

// awaitsRejoiner reports whether a neighbour is still on its way to this epoch,
// and the epoch young enough to wait for it.
func (c *Compact) awaitsRejoiner(now time.Time) bool {
	return now.Sub(c.began) < rejoinWait && slices.ContainsFunc(c.links, func(l *link) bool { return l.epoch.Number < c.parent.Number })
}

// defersRequests keeps requests that follow one another from outrunning that neighbour.
func (c *Compact) defersRequests(now time.Time) bool {
	return c.awaitsRejoiner(now) && now.Sub(c.began) < rejoinTrips*c.roundTrip
}

// lead takes this node's own ballot as far as it can go.
func (c *Compact) lead(now time.Time) {
	if !c.leading || !c.node.Owns() {
		return
	}
	if !c.awaitsClocks(now) {
		c.node.Draft(c.choose)
	}
	c.notice(now)
	if d := c.find(c.seen.Draft); d != nil && !c.seen.Named() {
		if hash, ok := d.corroborated(); ok {
			c.node.Name(hash)
		} else if len(d.witnesses) > 0 && (c.alone() || now.Sub(c.activeAt) >= c.witnessWait()) {
			c.node.Name(d.witnesses[0].hash)
		}
		c.notice(now)
	}
}

// choose picks the value for a ballot that is free to have any: the one that
// the swarm is already folding if this node can supply it, or else all it holds.
func (c *Compact) choose() paxos.ValueID {
	if d := c.current; d != nil && (c.folding == d || c.holds(d.result)) {
		return d.id
	}
	return c.learn(paxos.Value{
		Advance: c.store.Clock().Beyond(c.cut),
		Voters:  c.store.NextVoters(),
		Time:    c.clocks.agreedTime(c.time),
		Format:  c.store.NextFormat(),
	}).id
}
