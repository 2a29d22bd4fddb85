package compact

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
)

// link is a neighbour.
type link struct {
	id        host.Link
	epoch     epoch.ID
	attends   epoch.ID      // the last later one that it has spoken of, as an absentee
	roundTrip time.Duration // zero until measured
	known     known
}

// known is what a neighbour knows of this instance, having said it or been sent it.
// Links are ordered and lose nothing, so nothing is ever sent twice.
type known struct {
	term         bool // that it has begun, and with which seats
	greeted      bool // by this node, as an absentee
	gossip       paxos.Gossip
	announcement announcement
	progress     uint64
	values       []paxos.ValueID // the last maxDrafts
	draft        paxos.ValueID   // that witnesses and review are of
	witnesses    []witness
	review       review
	clocks       clockSample

	// A link is timed once in each round, and never while the vote is idle.
	pingedIn uint64
	pingedAt time.Time // zero unless an answer is due
}

func (k *known) addValue(id paxos.ValueID) {
	if len(k.values) == maxDrafts {
		k.values = slices.Delete(k.values, 0, 1)
	}
	k.values = append(k.values, id)
}

// addWitnesses returns those that the neighbour lacked and has a use for.
func (k *known) addWitnesses(of paxos.ValueID, all []witness) (added []witness) {
	if k.draft != of {
		k.draft = of
		k.witnesses, k.review = nil, review{}
	}
	theirs := draft{witnesses: k.witnesses}
	for _, w := range all {
		if theirs.attest(w) {
			added = append(added, w)
		}
	}
	k.witnesses = theirs.witnesses
	return added
}

// SetNeighbour notes a new neighbour, or that one has changed its epoch.
func (c *Compact) SetNeighbour(id host.Link, at epoch.ID) {
	if c.absentee != nil {
		c.absentee.SetNeighbour(id, at)
	}
	l := c.link(id)
	if l == nil {
		l = &link{id: id}
		c.links = append(c.links, l)
	} else if c.instance != nil && !c.onSameEpoch(l) && at == c.parent {
		c.lateness = c.host.Now().Sub(c.began)
	}
	if l.epoch != at {
		l.epoch = at
		l.known = known{}
	}
	if c.instance != nil {
		c.unsent = true
	}
}

// DropNeighbour forgets a link.
func (c *Compact) DropNeighbour(id host.Link) {
	if c.absentee != nil {
		c.absentee.DropNeighbour(id)
	}
	c.links = slices.DeleteFunc(c.links, func(l *link) bool { return l.id == id })
}

func (c *Compact) link(id host.Link) *link {
	for _, l := range c.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

func (c *Compact) onSameEpoch(l *link) bool { return l.epoch == c.parent }

// Receive takes a frame. After an error the caller closes the link.
func (c *Compact) Receive(from host.Link, body []byte) error {
	l := c.link(from)
	if l == nil || c.instance == nil {
		return nil
	}
	m, err := decode(body, c.parent, len(c.voters))
	if err != nil {
		return fmt.Errorf("read compaction frame: %w", err)
	}
	if m.parent != c.parent && c.absentee != nil {
		return c.absentee.Receive(from, body)
	} else if m.parent != c.parent {
		return nil // it crossed a swap
	}
	if !c.hearsOfVote(l) && l.epoch.Number < c.parent.Number {
		l.attends, c.unsent = c.parent, true
	}
	if m.term > c.term.Number && m.seats != nil {
		c.beginTerm(paxos.Term{Number: m.term, Seats: m.seats})
	}
	if m.term != c.term.Number {
		return nil // the neighbour is being told of this one
	}
	l.known.term = true
	now := c.host.Now()
	if m.ping {
		c.send(l, message{pong: true})
	}
	if m.pong && !l.known.pingedAt.IsZero() {
		c.notePong(l, now)
	}
	if m.value != nil {
		l.known.addValue(c.learnValue(*m.value).id)
	}
	l.known.progress = max(l.known.progress, m.progress)
	if m.progress > c.progress {
		c.progress = m.progress
		c.progressAt, c.othersProgressAt = now, now
		c.markActive(now)
	}
	if d := c.findDraft(m.draft); d != nil {
		l.known.addWitnesses(d.id, m.witnesses)
		l.known.review = l.known.review.merge(m.review)
		c.hearReview(d, m.review)
		for _, w := range m.witnesses {
			if d.attest(w) {
				c.markActive(now)
			}
		}
	}
	l.known.clocks.merge(m.clocks)
	added := c.clocks.merge(m.clocks)
	if len(added.readings) > 0 {
		c.unsent = true
	}
	l.known.gossip = l.known.gossip.Merge(m.gossip)
	c.node.Hear(m.gossip)
	c.observe(now) // pins now, before the changes that follow this frame
	l.known.announcement = l.known.announcement.Merge(m.announcement)
	c.hearAnnouncement(m.announcement, now)
	return nil
}

// notePong takes the median of the links' round trips, so that one stuck neighbour
// does not slow every wait.
func (c *Compact) notePong(l *link, now time.Time) {
	l.roundTrip = min(now.Sub(l.known.pingedAt), maxRoundTrip)
	l.known.pingedAt = time.Time{}
	var all []time.Duration
	for _, o := range c.links {
		if o.roundTrip > 0 || o == l {
			all = append(all, o.roundTrip)
		}
	}
	slices.Sort(all)
	c.roundTrip = all[len(all)/2]
}

func (c *Compact) sendGossipIfDue(now time.Time) {
	if c.unsent && now.Sub(c.sentAt) >= c.sendEvery() {
		c.sendGossip(now)
	}
}

func (c *Compact) sendGossip(now time.Time) {
	c.unsent = false
	c.sentAt = now
	for _, l := range c.links {
		if c.hearsOfVote(l) {
			c.tell(l, now)
		}
	}
}

// tell sends a neighbour what it lacks. Values go before any gossip that names
// them, each in a frame of its own.
func (c *Compact) tell(l *link, now time.Time) {
	if c.term.Number > 0 && !l.known.term {
		l.known.term = true
		c.send(l, message{seats: c.term.Seats})
	}
	for _, id := range []paxos.ValueID{c.seen.Draft, c.seen.Prior.Value, c.seen.Proposal.Value} {
		if d := c.findDraft(id); d != nil && !slices.Contains(l.known.values, id) {
			l.known.addValue(id)
			c.send(l, message{value: &d.value})
		}
	}
	var m message
	var fresh bool
	m.gossip, fresh = c.seen.Beyond(l.known.gossip)
	l.known.gossip = l.known.gossip.Merge(m.gossip)
	if sum := l.known.announcement.Merge(c.announcement); sum != l.known.announcement && !c.seen.Named() {
		m.announcement, l.known.announcement, fresh = c.announcement, sum, true
	}
	if c.progress > l.known.progress {
		m.progress = c.progress
		l.known.progress = c.progress
	}
	if d := c.findDraft(c.seen.Draft); d != nil {
		m.draft = d.id
		m.witnesses = l.known.addWitnesses(d.id, d.witnesses)
		if sum := l.known.review.merge(d.review); sum != l.known.review {
			m.review, l.known.review = d.review, sum
		}
	}
	if !c.seen.Drafted() {
		m.clocks = l.known.clocks.merge(c.clocks)
	}
	if round := c.seen.Ballot.Round; l.known.pingedIn != round && l.known.pingedAt.IsZero() {
		m.ping = true
		l.known.pingedIn = round
		l.known.pingedAt = now
	}
	if fresh || m.progress > 0 || m.tellsOfDraft() || len(m.clocks.readings) > 0 || m.ping {
		c.send(l, m)
	}
}

func (c *Compact) send(l *link, m message) {
	m.parent, m.term = c.parent, c.term.Number
	c.host.Send(l.id, host.Frame{Topic: host.TopicCompact, Body: m.encode()})
}
