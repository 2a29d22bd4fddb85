package compact

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// A depot that returns for a homecoming fetches the candidate without ever moving to its parent. Paxos asks nothing more of a voter than that
// it keeps its word, and an epoch nothing more than that a majority has its snapshot. So such a depot accepts as an *absentee*, from its old epoch.
//
// It runs a second instance for that, which passes on gossip and accepts, and does nothing else. It gives no promise but with an accept, since
// it could not review a draft. Both instances share the one vote file, so the first stops voting: its successor was chosen long ago.

// forgotUpToNow stands for the epoch that the node is on when it is next ready. A lost vote may have been an absentee's, and so about any up to that.
const forgotUpToNow = math.MaxUint64

// absenteeStore holds back no history, as nothing is folded from it.
type absenteeStore struct{ Store }

func (absenteeStore) Pin() func() { return func() {} }

// Attend has the node follow the vote on the successor of a later epoch than its own, which was built to that plan, and must be committed.
// It must be called again for the trust to change. That ends when the node gets there, or attends another.
func (c *Compact) Attend(id epoch.ID, plan func() epoch.Plan, trust Trust) {
	if c.instance == nil || id.Number <= c.parent.Number {
		return
	}
	if c.absentee == nil || c.absentee.parent != id {
		c.absentee = &Compact{host: c.host, cfg: c.cfg, log: c.log, store: absenteeStore{c.store}, disk: c.disk, isAbsentee: true}
		c.absentee.cfg.Sharing = noSharing{}
		for _, l := range c.links {
			c.absentee.SetNeighbour(l.id, l.epoch)
		}
		c.absentee.SetEpoch(id, plan())
	}
	c.absentee.SetTrust(trust)
}

func (c *Compact) tickAsAbsentee(now time.Time) {
	c.followTerm()
	c.observe(now)
	for _, l := range c.links {
		if !l.known.greeted { // a neighbour tells only those of the vote that are on its parent, or have spoken of it
			l.known.greeted = true
			c.send(l, message{ping: true})
		}
	}
	if c.noteHeadway(now); c.seen.Named() && !c.decided() && c.headwayAt.After(c.progressAt) {
		c.reportProgress(now)
	}
	record, due := c.node.Vote(c.canSupply)
	acceptsEpoch := record.Accepted.Ballot == record.Promised && record.Accepted.Hash != paxos.NewTerm && c.findDraft(record.Accepted.Value) != nil
	if due && acceptsEpoch && c.maySave(now) {
		c.log.Info("accepting as an absentee", "epoch", c.candidate(record.Accepted.Hash))
		c.save(record)
	}
	c.sendGossipIfDue(now)
}

// hearsOfVote reports whether a neighbour is on the parent, or an absentee.
func (c *Compact) hearsOfVote(l *link) bool { return c.onSameEpoch(l) || l.attends == c.parent }

// isOvertaken reports that the file has, or may have, a vote on a later epoch's successor.
func (c *Compact) isOvertaken() bool {
	return slices.ContainsFunc([]paxos.Record{c.disk.record, c.disk.attempt}, func(r paxos.Record) bool { return r.Parent.Number > c.parent.Number })
}

// forgetOtherSwarm drops an absentee's vote once the node is in a refounded swarm, whose epochs may have lower numbers.
func (c *Compact) forgetOtherSwarm() {
	if f := c.disk; f.absentFrom != (epoch.Hash{}) && f.absentFrom != c.cfg.Genesis() {
		f.record, f.attempt, f.seats, f.value, f.absentFrom = paxos.Record{}, paxos.Record{}, nil, nil, epoch.Hash{}
	}
}
