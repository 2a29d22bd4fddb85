package handin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/internal/protocol/window"
)

// Source is the node whose changes are handed in. Its methods are called on the loop, except for Runs.
type Source interface {
	// Vetted, if not zero, is a later epoch that is known to descend from the node's.
	Vetted() epoch.ID
	// IsDue reports that a large backlog should not wait for the swap. A neighbour has been ahead for
	// waited, and takes is how long the backlog would need of the uplink, or zero if that is not known.
	IsDue(waited, takes time.Duration) bool
	// Own is the last change of each writer that this disk has had, in order. It is empty while they cannot be read.
	Own() []clock.Dot
	// Recent returns the changes that follow a dot, as far as memory has them. It stops once their rows pass maxBytes.
	Recent(after clock.Dot, maxBytes int) []crdt.Span
	// Runs returns the net effect of the changes that follow each dot. It may leave out the last writers, and end a run early.
	Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error)
	// Leaving is called before a writer's changes, up to one, are sent.
	Leaving(last clock.Dot)
}

// Giver is the part of a node that hands its changes in.
type Giver struct {
	host   host.Host
	source Source
	uplink *uplink.Uplink
	log    *slog.Logger
	isLeaf bool

	epoch      epoch.ID
	neighbours []*neighbour
	// waited is for how long a neighbour has been ahead, since the node last had the newest epoch.
	waited   time.Duration
	tickedAt time.Time
	// large says that the backlog has been found not to be small, and takes how long it would need of the uplink, if that is known.
	large bool
	takes time.Duration

	round   *round // nil if there is none
	rounds  uint64
	packing bool
	// unlanded is the last runs that were posted, until a taker holds them.
	unlanded []parcel
}

type neighbour struct {
	link      host.Link
	epoch     epoch.ID
	refusals  int
	restUntil time.Time
	askedIn   uint64 // the last round in which it was asked
}

// round is a hand-in to one neighbour, from an ask until either end gives up.
type round struct {
	number  uint64
	to      *neighbour
	writers []clock.Dot
	// held is what the taker has said that it holds, and is nil until it has. Cursor adds what is in parcels.
	held, cursor clock.Vector
	parcels      []parcel      // that have yet to be sent in full
	queue        *uplink.Queue // nil while held is
	// isRepeat says that it has runs of an earlier round, or may have those of an earlier process, of which some other neighbour may have kept more.
	isRepeat bool
	// partial is what the taker has kept of some parcel. It is zero once one has been posted.
	partial resume.Point
	// heardAt is the last answer, or the last time that none was owed.
	heardAt, nextParcelAt time.Time
}

// NewGiver returns a giver with no epoch and no neighbours.
func NewGiver(h host.Host, s Source, u *uplink.Uplink, log *slog.Logger) *Giver {
	return &Giver{host: h, source: s, uplink: u, log: log, tickedAt: h.Now()}
}

// NewLeafGiver returns the giver of a leaf, whose changes have no other way out. It hands in all of them at once, also to a neighbour on its own epoch.
func NewLeafGiver(h host.Host, s Source, u *uplink.Uplink, log *slog.Logger) *Giver {
	g := NewGiver(h, s, u, log)
	g.isLeaf = true
	return g
}

// Hurry has a leaf's next parcel leave without waiting for company.
func (g *Giver) Hurry() {
	if g.isLeaf && g.round != nil {
		g.round.nextParcelAt = time.Time{}
	}
}

// SetEpoch is called at each swap, and says whether the node knows of a newer epoch still.
func (g *Giver) SetEpoch(id epoch.ID, stillBehind bool) {
	g.epoch, g.large, g.takes = id, false, 0
	if !stillBehind {
		g.waited = 0
	}
	if !stillBehind && !g.isLeaf { // the relay takes over
		g.unlanded = nil
	}
	// No change may reach a node on an earlier epoch than it was made on.
	if g.round != nil && !g.isAhead(g.round.to) {
		g.end()
	}
}

// SetNeighbour adds a neighbour that speaks this protocol, or notes that its epoch has changed.
func (g *Giver) SetNeighbour(link host.Link, id epoch.ID) {
	i := slices.IndexFunc(g.neighbours, func(n *neighbour) bool { return n.link == link })
	if i < 0 {
		i, g.neighbours = len(g.neighbours), append(g.neighbours, &neighbour{link: link})
	}
	if r := g.round; r != nil && r.to.link == link && r.to.epoch != id && r.isSettled() && r.isUnused() && !g.packing {
		g.end() // its new epoch may hold what it lacked when it answered
	}
	g.neighbours[i].epoch = id
}

// DropNeighbour forgets a link.
func (g *Giver) DropNeighbour(link host.Link) {
	g.neighbours = slices.DeleteFunc(g.neighbours, func(n *neighbour) bool { return n.link == link })
	if g.round != nil && g.round.to.link == link {
		g.forgetRound()
	}
}

// Acked reports whether the neighbour that takes the hand-in has said that it holds a change.
func (g *Giver) Acked(dot clock.Dot) bool { return g.round != nil && g.round.held.Covers(dot) }

// IsPacking reports that a job is reading changes, of which [Source.Leaving] has yet to be told.
func (g *Giver) IsPacking() bool { return g.packing }

func (g *Giver) isAhead(n *neighbour) bool {
	return g.epoch.Number > 0 && (n.epoch.Number > g.epoch.Number || g.isLeaf && n.epoch == g.epoch)
}

// Tick does all the asking and packing.
func (g *Giver) Tick() {
	now := g.host.Now()
	elapsed := now.Sub(g.tickedAt)
	if g.tickedAt = now; !slices.ContainsFunc(g.neighbours, g.isAhead) {
		return
	}
	g.waited += elapsed
	r, best := g.round, g.best(now)
	switch {
	case r != nil && !r.isSettled() && now.Sub(r.heardAt) > answerWithin:
		g.rest(now)
	case r == nil, r.isSettled() && best != nil && best.epoch.Number > r.to.epoch.Number: // one that is behind itself passes nothing on
		g.begin(best, now)
	case r.held == nil:
		g.askOthers(r, now)
	default:
		if r.isSettled() {
			r.heardAt = now
		}
		if r.isRepeat && (len(r.parcels) > 0 || g.large) {
			g.askOthers(r, now)
		}
		if (g.isLeaf || g.waited >= patience) && !g.packing && len(r.parcels) == 0 && !now.Before(r.nextParcelAt) {
			r.nextParcelAt = now.Add(gatherFor)
			g.pack(r)
		}
		g.push(r)
	}
}

// isUnused reports that nothing has been sent.
func (r *round) isUnused() bool { return r.queue == nil || r.queue.Window.SentBytes() == 0 }

// isSettled reports that the taker owes no answer.
func (r *round) isSettled() bool {
	return r.held != nil && r.held.Includes(r.cursor) && len(r.parcels) == 0
}

// best is the oldest neighbour of those that are furthest ahead, or nil.
func (g *Giver) best(now time.Time) (best *neighbour) {
	for _, n := range g.neighbours {
		if g.isAhead(n) && !now.Before(n.restUntil) && (best == nil || n.epoch.Number > best.epoch.Number) {
			best = n
		}
	}
	return best
}

// begin asks even if nothing is waiting. A write can then leave with no round trip.
func (g *Giver) begin(to *neighbour, now time.Time) {
	if g.end(); to == nil {
		return
	}
	own := g.source.Own()
	if len(own) == 0 {
		return
	}
	g.rounds++
	g.round = &round{number: g.rounds, to: to, writers: own, heardAt: now, isRepeat: len(own) > 1}
	g.ask(g.round, to)
}

func (g *Giver) ask(r *round, n *neighbour) {
	n.askedIn = r.number
	send(g.host, n.link, ask{r.number, g.epoch, g.source.Vetted(), r.writers})
}

// askOthers offers a round that has no answer yet to every neighbour that is as far ahead, and the first to answer gets it.
// An answer waits behind whatever its link had taken before, which is megabytes if the link has just become thin.
func (g *Giver) askOthers(r *round, now time.Time) {
	for _, n := range g.neighbours {
		if n.askedIn != r.number && n.epoch.Number >= r.to.epoch.Number && !now.Before(n.restUntil) {
			g.ask(r, n)
		}
	}
}

// end lets the taker drop a parcel that it has only part of.
func (g *Giver) end() {
	if r := g.round; r != nil && len(r.parcels) > 0 {
		send(g.host, r.to.link, ask{round: r.number})
	}
	g.forgetRound()
}

func (g *Giver) forgetRound() {
	if g.round != nil && g.round.queue != nil {
		g.round.queue.Sleep()
	}
	g.round = nil
}

func (g *Giver) rest(now time.Time) {
	n := g.round.to
	n.restUntil = now.Add(min(firstRest<<min(n.refusals, 16), longestRest))
	if !g.isLeaf || n.refusals < leafRefusals {
		n.refusals++
	}
	g.end()
}

// Receive handles a frame that is [ForGiver].
func (g *Giver) Receive(link host.Link, body []byte) error {
	f, err := decode(body)
	a, isAnswer := f.(answer)
	r := g.round
	if !isAnswer || r == nil || r.number != a.round {
		return err
	}
	if r.to.link != link {
		i := slices.IndexFunc(g.neighbours, func(n *neighbour) bool { return n.link == link && n.askedIn == r.number && g.isAhead(n) })
		if i < 0 || a.refused || r.held != nil && !g.isFurtherOn(r, a.partial) {
			return nil
		}
		if r.held != nil {
			g.end()
			r = &round{number: r.number, writers: r.writers, heardAt: g.host.Now(), isRepeat: r.isRepeat}
			g.round = r
		}
		r.to = g.neighbours[i]
	}
	if r.held == nil && g.host.Now().Sub(r.heardAt) >= patience/2 { // on so long a path no fetch ends that soon
		g.waited = max(g.waited, patience)
	}
	r.heardAt = g.host.Now()
	if a.refused {
		g.rest(r.heardAt)
		return nil
	}
	isFirst := r.held == nil
	if isFirst {
		r.held, r.cursor, r.queue = clock.Vector{}, clock.Vector{}, g.newQueue(r)
	} else if len(a.held) > 0 {
		r.to.refusals = 0
	}
	r.queue.Window.NoteReceived(a.received, r.heardAt)
	for _, d := range a.held {
		r.held.Raise(d)
		r.cursor.Raise(d)
	}
	if g.dropLanded(r); isFirst {
		g.resend(r, a.partial)
	}
	g.push(r)
	g.uplink.Serve()
	return nil
}

// newQueue gives a depot a wide window from the start: its fetch has filled its downlink, so each answer takes seconds.
func (g *Giver) newQueue(r *round) *uplink.Queue {
	q := g.uplink.Queue(r.to.link, uplink.HandIn, func(most int) (int, bool) { return g.sendPiece(r, most) })
	q.Window = &window.Window{}
	if !g.isLeaf {
		q.Window.Floor = int(min(max(g.uplink.KnownBytesPerSec()*windowTime.Seconds(), leastWindowBytes), mostWindowBytes))
	}
	return q
}

// push queues the parcels. The end of one does not wait for spare bandwidth, so a small write never does.
func (g *Giver) push(r *round) {
	if len(r.parcels) == 0 {
		return
	}
	r.queue.Wake()
	if left := len(r.parcels[0].rest); left <= rushBytes {
		r.queue.Rush(left)
	}
}

// sendPiece is a round's [uplink.Source].
func (g *Giver) sendPiece(r *round, mostBytes int) (sentBytes int, more bool) {
	if len(r.parcels) == 0 {
		return 0, false
	}
	p := &r.parcels[0]
	n := min(len(p.rest), mostBytes)
	send(g.host, r.to.link, piece{p.form, len(p.rest) - n, p.rest[:n], p.resumes})
	if p.rest, p.resumes = p.rest[n:], false; p.rest == "" {
		r.parcels = slices.Delete(r.parcels, 0, 1)
	}
	return n, len(r.parcels) > 0
}
