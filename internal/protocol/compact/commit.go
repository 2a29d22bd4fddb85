package compact

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// decision is the state between a quorum of accepts and the swap. The successor is
// chosen at that quorum, but a node gives the slower voters a little time before it
// announces that. Nodes on different epochs trade no changes, so a node that is still folding
// at the commit drops out of live sync, whereas waiting delays only whoever asked.
type decision struct {
	at           time.Time // zero until this node has counted a quorum
	accepts      int       // the most that the decision has been seen to have
	lastAcceptAt time.Time
	nearlyAllAt  time.Time // when nine in ten of those that promised had accepted, or zero
	committed    bool      // the store has been told
	forked       bool      // another hash has reached a quorum too
}

// commit tells the store of the decision, once it is time.
func (c *Compact) commit(now time.Time) {
	decided, _ := c.node.Decided()
	d := &c.decision
	if d.at.IsZero() {
		d.at = now
	}
	rivalDecided := c.seen.Proposal.Hash != decided.Hash && c.node.Rule().Met(c.seen.Accepts)
	if rivalDecided && !d.forked {
		d.forked = true
		c.log.Error(forkAlarm, "epoch", c.parent)
	}
	if accepts := c.seen.Accepts.Count(); accepts > d.accepts {
		d.accepts = accepts
		d.lastAcceptAt = now
	}
	if d.nearlyAllAt.IsZero() && 10*d.accepts >= 9*c.seen.Promises.Count() {
		d.nearlyAllAt = now
	}
	awaitsStragglers := now.Sub(d.lastAcceptAt) < c.stragglerWait() && !c.hasWaitedEnough(now)
	if c.cfg.Sharing.Due() || c.current != nil && c.current.joined { // depots that have returned are waiting
		awaitsStragglers = awaitsStragglers && now.Sub(d.at) < minStragglerWait+2*c.spreadTime()
	}
	if d.committed || awaitsStragglers {
		return
	}
	d.committed = true
	c.sendGossip(now) // the swap ends this instance, and its gossip with it
	id := c.candidate(decided.Hash)
	c.log.Info("epoch committed", "epoch", id, "ballot", decided.Ballot, "accepted", c.seen.Accepts.Count())
	c.lastVote = lastVote{id, c.voters, c.seen.Accepts}
	c.store.Committed(id)
}

// hasWaitedEnough reports that the folds which were worth finishing have had their time, and the last fetches a little more.
func (c *Compact) hasWaitedEnough(now time.Time) bool {
	if at := c.decision.nearlyAllAt; !at.IsZero() && now.Sub(at) >= lastCall+c.spreadTime() {
		return true
	}
	return now.Sub(c.namedAt) >= foldPatience+c.spreadTime() && now.Sub(c.decision.at) >= lastCall
}

// foldLimit is how much longer a fold may need, and still be worth finishing.
func (c *Compact) foldLimit() time.Duration {
	if c.cfg.Sharing.Serves(c.seen.Draft) {
		return 0
	}
	if c.decision.nearlyAllAt.IsZero() {
		return foldPatience
	}
	return lastCall
}

// lastVote is how the last epoch that this node saw committed was chosen.
type lastVote struct {
	id      epoch.ID
	voters  []epoch.Voter
	accepts paxos.VoteSet
}

// Lagged reports that a voter is known not to have had an epoch when that was committed.
func (c *Compact) Lagged(name string, id epoch.ID) bool {
	seat := epoch.Seat(c.lastVote.voters, name)
	return c.lastVote.id == id && seat >= 0 && !c.lastVote.accepts.Has(seat)
}

// stragglerWait is how long a decision waits for one more accept: half as long as
// the last one took.
func (c *Compact) stragglerWait() time.Duration {
	switch {
	case c.seen.Accepts.Count() == len(c.voters):
		return 0
	case c.current == nil || c.seen.Accepts.Includes(c.seen.Promises):
		return minStragglerWait // the other voters seem to be away
	}
	lastTook := c.decision.lastAcceptAt.Sub(c.current.heardAt)
	return min(minStragglerWait+lastTook/2, maxStragglerWait)
}
