// Package copies finds out how many depots have a change on their disks, for a
// client that wants to wait until its write has left its own depot.
//
// It moves no data: the relay spreads every change anyway. It is an expanding ring
// search (as in AODV, RFC 3561 section 6.4), whose answers go back along the path of
// the question. Ours widens by the number of depots asked and not by hops, so that
// a hub with hundreds of neighbours passes a question on to only a few of them.
//
//  1. The node asks a few neighbours. A question has a budget of depots, and each
//     depot shares what is left of it among some of its own neighbours.
//  2. Each depot waits until it holds the change and all that it builds on, syncs its log, and answers with its name.
//  3. If too few names have come, the node asks again with twice the budget.
//
// A name is counted once, and only after its depot's fsync. So a lost frame or a
// broken link can make the count too low, never too high.
package copies

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Config is what the protocol needs of its node.
type Config struct {
	Name string
	// Seq returns a writer's last change that the node has logged.
	Seq func(clock.WriterID) clock.Seq
	// Epoch returns the number of the node's epoch.
	Epoch func() uint64
	// HasWhole reports whether none of the logged changes up to these waits for another. It is called off the loop.
	HasWhole func([]clock.Dot) bool
	// Sync makes all that is logged durable, and fails if the disk is known to be damaged. It is called off the loop.
	Sync func() error
	// Falls changes both before and after anything that lowers what Seq returns. Sync waits for the second of the two.
	Falls func() uint64
	// Hurry, if not nil, is told of the changes that somebody is waiting for.
	Hurry func([]clock.Dot)
	// IsLeaf, if not nil, reports whether a link is from a leaf, which may ask but is never asked.
	IsLeaf func(host.Link) bool
}

// Needs is what a depot must have to count as a copy: a write, and all that it rests on.
type Needs struct {
	Epoch   uint64 // this one or a later
	Changes []clock.Dot
	// All says that this is all that the asker holds. So what those changes wait for, it lacks too.
	All bool
}

func (n Needs) append(b []byte) []byte {
	var all byte
	if n.All {
		all = 1
	}
	b = wire.AppendUvarint(append(wire.AppendUvarint(b, n.Epoch), all), uint64(len(n.Changes)))
	for _, change := range n.Changes {
		b = change.Append(b)
	}
	return b
}

func readNeeds(r *wire.Reader) Needs {
	const leastDotBytes = 9
	n := Needs{Epoch: r.Uvarint(), All: r.Byte() != 0, Changes: make([]clock.Dot, r.Count(leastDotBytes))}
	for i := range n.Changes {
		n.Changes[i] = clock.ReadDot(r)
	}
	return n
}

func (c *Copies) has(n Needs) bool {
	return c.cfg.Epoch() >= n.Epoch && !slices.ContainsFunc(n.Changes, func(d clock.Dot) bool { return c.cfg.Seq(d.Writer) < d.Seq })
}

// Copies is one node's part in the protocol. Its methods belong to the loop.
type Copies struct {
	host       host.Host
	cfg        Config
	neighbours []host.Link

	searches  []*search
	questions map[uint64]*question
	unheld    []*question // others' questions about changes that have not come yet
	syncing   bool
	sweptAt   time.Time
	countedAt time.Time // when any search last gained a holder
}

// search is one client's wait.
type search struct {
	needs    Needs
	want     int
	counts   func(name string) bool
	holders  map[string]bool // with this node
	deadline time.Time
	done     func(copies int) // nil once called

	budget    int // of the next round
	lastRound time.Time
}

// question is one round of a search, as one node knows it.
type question struct {
	id      uint64
	needs   Needs
	expires time.Time
	// Answers go to the search if it is this node's own, and otherwise back over the link.
	search *search
	from   host.Link
}

// The kinds of frame. docs/formats/copies.md has their fields.
const (
	frameAsk = 1 + iota
	frameHave
)

// New returns the protocol's state for one node.
func New(h host.Host, cfg Config) *Copies {
	return &Copies{host: h, cfg: cfg, questions: map[uint64]*question{}}
}

// SetNeighbour notes a link over which questions may be asked.
func (c *Copies) SetNeighbour(link host.Link) {
	if !slices.Contains(c.neighbours, link) {
		c.neighbours = append(c.neighbours, link)
	}
}

// DropNeighbour is the opposite of [Copies.SetNeighbour].
func (c *Copies) DropNeighbour(link host.Link) {
	c.neighbours = slices.DeleteFunc(c.neighbours, func(l host.Link) bool { return l == link })
}

// Await calls done, on a later turn of the loop, once want depots have a change on
// disk or the wait is over. The change must be durable here, and this depot counts as one.
func (c *Copies) Await(needs Needs, want int, wait time.Duration, done func(copies int)) {
	c.AwaitAmong(func(string) bool { return true }, needs, want, wait, done)
}

// AwaitAmong is [Copies.Await], where only some of the other depots count.
func (c *Copies) AwaitAmong(counts func(name string) bool, needs Needs, want int, wait time.Duration, done func(copies int)) {
	c.searches = append(c.searches, &search{
		counts: counts, needs: needs, want: want, done: done, deadline: c.host.Now().Add(wait),
		holders: map[string]bool{c.cfg.Name: true},
		budget:  min(want+spareAsked, maxBudget),
	})
}

// Tick starts rounds, ends searches, and answers for the changes that have come.
func (c *Copies) Tick() {
	now := c.host.Now()
	for i, s := range c.searches {
		switch {
		case len(s.holders) >= s.want || !now.Before(s.deadline):
			s.finish()
		case now.Sub(s.lastRound) >= c.pauseOf(s, i) && len(c.neighbours) > 0:
			c.startRound(s, now)
		}
	}
	c.searches = slices.DeleteFunc(c.searches, func(s *search) bool { return s.done == nil })
	c.answer(now)
	if now.Sub(c.sweptAt) >= roundEvery {
		c.sweptAt = now
		for id, q := range c.questions {
			if now.After(q.expires) {
				delete(c.questions, id)
			}
		}
	}
}

// pauseOf spaces the rounds of the search at some place in line. While no answer comes, all but the oldest share a few rounds a second.
// Their questions would otherwise fill a thin uplink, and keep back the very changes that they ask about.
func (c *Copies) pauseOf(s *search, place int) time.Duration {
	if place == 0 || c.countedAt.After(s.lastRound) {
		return roundEvery
	}
	return roundEvery * time.Duration(max(1, len(c.searches)/idleRounds))
}

func (s *search) finish() {
	if s.done != nil {
		s.done(len(s.holders))
		s.done = nil
	}
}

func (c *Copies) startRound(s *search, now time.Time) {
	q := &question{id: c.host.Rand().Uint64(), needs: s.needs, expires: now.Add(questionLife), search: s}
	c.questions[q.id] = q
	c.passOn(q, s.budget)
	s.budget = min(2*s.budget, maxBudget)
	s.lastRound = now
}

// passOn asks so many more depots, by way of randomly chosen neighbours.
func (c *Copies) passOn(q *question, budget int) {
	if c.cfg.Hurry != nil {
		c.cfg.Hurry(q.needs.Changes)
	}
	links := slices.DeleteFunc(slices.Clone(c.neighbours), func(l host.Link) bool { return l == q.from })
	c.host.Rand().Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	links = links[:min(len(links), budget)]
	for i, link := range links {
		share := budget / (len(links) - i)
		budget -= share
		body := q.needs.append(wire.AppendUint64([]byte{frameAsk}, q.id))
		c.host.Send(link, host.Frame{Topic: host.TopicCopies, Body: wire.AppendUvarint(body, uint64(share))})
	}
}

// answer syncs once for all the questions whose changes are now held, and then says so.
func (c *Copies) answer(now time.Time) {
	if c.syncing {
		return
	}
	falls := c.cfg.Falls()
	var held []*question
	c.unheld = slices.DeleteFunc(c.unheld, func(q *question) bool {
		if !c.has(q.needs) {
			return now.After(q.expires)
		}
		held = append(held, q)
		return true
	})
	if len(held) == 0 {
		return
	}
	c.syncing = true
	var whole, waiting []*question
	var err error
	c.host.GoUrgently(func(context.Context) {
		for _, q := range held {
			if q.needs.All || c.cfg.HasWhole(q.needs.Changes) {
				whole = append(whole, q)
			} else if !now.After(q.expires) {
				waiting = append(waiting, q)
			}
		}
		if len(whole) > 0 {
			err = c.cfg.Sync()
		}
	}, func() {
		c.syncing, c.unheld = false, append(c.unheld, waiting...)
		if err != nil {
			return // the store has raised the alarm, and this depot is not counted
		}
		if c.cfg.Falls() != falls { // a repair may have dropped the changes, and what it has fetched again is not synced
			c.unheld = append(c.unheld, whole...)
			return
		}
		for _, q := range whole {
			c.report(q, c.cfg.Name)
		}
	})
}

// report sends a holder's name one step toward whoever asked.
func (c *Copies) report(q *question, holder string) {
	if q.search == nil {
		body := wire.AppendString(wire.AppendUint64([]byte{frameHave}, q.id), holder)
		c.host.Send(q.from, host.Frame{Topic: host.TopicCopies, Body: body})
		return
	}
	if q.search.counts(holder) && !q.search.holders[holder] {
		q.search.holders[holder], c.countedAt = true, c.host.Now()
	}
	if len(q.search.holders) >= q.search.want {
		q.search.finish()
	}
}

var errBadFrame = errors.New("malformed frame about copies")

// Receive takes a frame from a neighbour. After an error the link should be closed.
func (c *Copies) Receive(link host.Link, body []byte) error {
	r := wire.NewReader(string(body))
	kind := r.Byte()
	id := r.Uint64()
	known := c.questions[id]
	switch kind {
	case frameAsk:
		needs := readNeeds(r)
		budget := r.Uvarint()
		if r.Done() != nil || budget == 0 || budget > maxBudget {
			return errBadFrame
		}
		mayAsk := slices.Contains(c.neighbours, link) || c.cfg.IsLeaf != nil && c.cfg.IsLeaf(link)
		if known != nil || len(c.questions) >= maxQuestions/max(1, len(needs.Changes)/dotsPerQuestion) || !mayAsk {
			return nil // a later round will ask somebody else
		}
		q := &question{id: id, needs: needs, expires: c.host.Now().Add(questionLife), from: link}
		c.questions[id] = q
		c.unheld = append(c.unheld, q)
		c.passOn(q, int(budget)-1)
	case frameHave:
		holder := r.Text()
		if r.Done() != nil {
			return errBadFrame
		}
		if known != nil {
			c.report(known, holder)
		}
	default:
		return errBadFrame
	}
	return nil
}
