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
	roundTrip time.Duration // zero until measured
	told      told
}

// told is what a neighbour knows of this term, having said it or been sent it.
// Links are ordered and lose nothing, so nothing is ever sent twice.
type told struct {
	news      paxos.News
	pulse     uint64
	values    []paxos.ValueID // the last maxDrafts
	draft     paxos.ValueID   // that witnesses are of
	witnesses []witness
	clocks    clockSample

	// A link is timed once in each round, and never while the vote is idle.
	pingedIn uint64
	pingedAt time.Time // zero unless an answer is due
}

func (t *told) addValue(id paxos.ValueID) {
	if len(t.values) == maxDrafts {
		t.values = slices.Delete(t.values, 0, 1)
	}
	t.values = append(t.values, id)
}

// addWitnesses returns those that the neighbour lacked and has a use for.
func (t *told) addWitnesses(of paxos.ValueID, all []witness) (added []witness) {
	if t.draft != of {
		t.draft, t.witnesses = of, nil
	}
	known := draft{witnesses: t.witnesses}
	for _, w := range all {
		if known.attest(w) {
			added = append(added, w)
		}
	}
	t.witnesses = known.witnesses
	return added
}

// SetNeighbour notes a new neighbour, or that one has changed its epoch.
func (c *Compact) SetNeighbour(id host.Link, at epoch.ID) {
	l := c.link(id)
	if l == nil {
		l = &link{id: id}
		c.links = append(c.links, l)
	} else if c.term != nil && !c.inTerm(l) && at == c.parent {
		c.lateness = c.host.Now().Sub(c.began)
	}
	if l.epoch != at {
		l.epoch, l.told = at, told{}
	}
	if c.term != nil {
		c.unsent = true
	}
}

// DropNeighbour forgets a link.
func (c *Compact) DropNeighbour(id host.Link) {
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

func (c *Compact) inTerm(l *link) bool { return l.epoch == c.parent }

// Receive takes a frame. After an error the caller closes the link.
func (c *Compact) Receive(from host.Link, body []byte) error {
	l := c.link(from)
	if l == nil || c.term == nil {
		return nil
	}
	m, err := decode(body, c.parent, len(c.voters))
	if err != nil {
		return fmt.Errorf("read compaction frame: %w", err)
	}
	if m.parent != c.parent {
		return nil // it crossed a swap
	}
	now := c.host.Now()
	if m.ping {
		c.send(l, message{pong: true})
	}
	if m.pong && !l.told.pingedAt.IsZero() {
		c.timed(l, now)
	}
	if m.value != nil {
		l.told.addValue(c.learn(*m.value).id)
	}
	if l.told.pulse = max(l.told.pulse, m.pulse); m.pulse > c.pulse {
		c.pulse, c.pulsedAt = m.pulse, now
		c.stir(now)
	}
	if d := c.find(m.draft); d != nil {
		l.told.addWitnesses(d.id, m.witnesses)
		for _, w := range m.witnesses {
			if d.attest(w) {
				c.stir(now)
			}
		}
	}
	l.told.clocks.merge(m.clocks)
	if added := c.clocks.merge(m.clocks); len(added.readings) > 0 {
		c.unsent = true
	}
	l.told.news = l.told.news.Merge(m.news)
	c.node.Hear(m.news)
	c.notice(now) // pins now, before the changes that follow this frame
	return nil
}

// timed takes the median of the links' round trips, so that one stuck neighbour
// does not slow every wait.
func (c *Compact) timed(l *link, now time.Time) {
	l.roundTrip, l.told.pingedAt = min(now.Sub(l.told.pingedAt), maxRoundTrip), time.Time{}
	var all []time.Duration
	for _, o := range c.links {
		if o.roundTrip > 0 || o == l {
			all = append(all, o.roundTrip)
		}
	}
	slices.Sort(all)
	c.roundTrip = all[len(all)/2]
}

func (c *Compact) gossip(now time.Time) {
	if c.unsent && now.Sub(c.sentAt) >= c.sendEvery() {
		c.sendNews(now)
	}
}

func (c *Compact) sendNews(now time.Time) {
	c.unsent, c.sentAt = false, now
	for _, l := range c.links {
		if c.inTerm(l) {
			c.tell(l, now)
		}
	}
}

// tell sends a neighbour what it lacks. Values go before any news that names
// them, each in a frame of its own.
func (c *Compact) tell(l *link, now time.Time) {
	for _, id := range []paxos.ValueID{c.seen.Draft, c.seen.Prior.Value} {
		if d := c.find(id); d != nil && !slices.Contains(l.told.values, id) {
			l.told.addValue(id)
			c.send(l, message{value: &d.value})
		}
	}
	var m message
	var fresh bool
	m.news, fresh = c.seen.Beyond(l.told.news)
	l.told.news = l.told.news.Merge(m.news)
	if c.pulse > l.told.pulse {
		m.pulse, l.told.pulse = c.pulse, c.pulse
	}
	if d := c.find(c.seen.Draft); d != nil {
		m.draft, m.witnesses = d.id, l.told.addWitnesses(d.id, d.witnesses)
	}
	if !c.seen.Drafted() {
		m.clocks = l.told.clocks.merge(c.clocks)
	}
	if round := c.seen.Ballot.Round; l.told.pingedIn != round && l.told.pingedAt.IsZero() {
		m.ping, l.told.pingedIn, l.told.pingedAt = true, round, now
	}
	if fresh || m.pulse > 0 || len(m.witnesses) > 0 || len(m.clocks.readings) > 0 || m.ping {
		c.send(l, m)
	}
}

func (c *Compact) send(l *link, m message) {
	m.parent = c.parent
	c.host.Send(l.id, host.Frame{Topic: host.TopicCompact, Body: m.encode()})
}
