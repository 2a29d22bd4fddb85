package compact

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// A proposal that even one voter may have accepted must be finished, and under load that takes a minute. If many depots return meanwhile,
// their homecoming has to wait for it. So where that could happen, the owner first only *announces* the hash. Nodes fetch it as they would a
// proposal, and voters say when they hold it. Once a quorum does, the owner proposes it. Until then it may outbid its own ballot.
//
// That only puts off the second phase of Paxos. To hold a snapshot is no vote, and nothing is saved. See journal 841.

// announcement is the highest hash to have been announced, and its holders in place of accepts. It has no other parts.
type announcement = paxos.Gossip

// announced is the highest ballot's, if it has one.
func (in *instance) announced() (p paxos.Proposal, isSo bool) {
	p = in.announcement.Proposal
	return p, p != paxos.Proposal{} && p.Ballot == in.seen.Ballot
}

// propose names a hash, or announces it. A fold that was quick leaves little to outbid, and is not worth another round trip.
func (c *Compact) propose(d *draft, hash epoch.Hash, now time.Time) {
	wasQuick := now.Sub(d.heardAt) < quickFold+2*c.spreadTime()
	if wasQuick || c.format.Before(epoch.Format11) || !c.cfg.Sharing.CouldBeCalledBy(len(c.voters)-c.seen.Promises.Count()) {
		c.node.Name(hash)
		return
	}
	c.log.Info("announcing the next epoch", "epoch", c.candidate(hash))
	c.hearAnnouncement(announcement{Ballot: c.seen.Ballot, Proposal: paxos.Proposal{Ballot: c.seen.Ballot, Value: d.id, Hash: hash}}, now)
}

// proposeAnnounced reports whether this node's ballot has announced its hash.
func (c *Compact) proposeAnnounced(now time.Time) bool {
	p, isSo := c.announced()
	if isSo && c.node.Rule().Met(c.announcement.Accepts) {
		c.node.Name(p.Hash)
		c.observe(now)
	}
	return isSo
}

func (c *Compact) hearAnnouncement(a announcement, now time.Time) {
	sum := c.announcement.Merge(a)
	if sum == c.announcement {
		return
	}
	if sum.Proposal != c.announcement.Proposal {
		c.namedAt = now
	}
	c.announcement = sum
	c.markActive(now)
}

// sayIfHeld adds this voter to the holders.
func (c *Compact) sayIfHeld(now time.Time) {
	if p, isSo := c.announced(); isSo && !c.seen.Named() && c.node.Voting() && c.holds(p.Hash) {
		c.hearAnnouncement(announcement{Ballot: p.Ballot, Proposal: p, Accepts: paxos.Single(epoch.Seat(c.voters, c.cfg.Name), c.node.Sure())}, now)
	}
}

// GivesUpFetch reports, once, that this node has been fetching a candidate whose place a homecoming has taken.
func (c *Compact) GivesUpFetch(id epoch.ID) bool {
	inVain := c.instance != nil && id == c.candidate(c.fetch.hash) && c.cfg.Sharing.Led() && !c.Needs(id)
	if inVain {
		c.fetch = fetch{}
	}
	return inVain
}
