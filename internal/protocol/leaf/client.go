package leaf

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/protocol/allowance"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
)

// Options are an operator's settings for a leaf.
type Options struct {
	// Upstreams are the addresses of full nodes, of which the first is tried first. A node with none is no leaf.
	Upstreams []string
	// Pace is the time between updates. Zero means [DefaultPace].
	Pace time.Duration
	// MonthlyBytes is the budget for both directions together. Zero means that there is none.
	MonthlyBytes int64
	// Lane is set for the second link of a leaf with urgent prefixes. It is their encoded share.
	Lane string
	// Ceded is set for the first link of such a leaf. It is the prefixes.
	Ceded share.Prefixes
	// UsedBytes is how much the node's links have carried in the month of a time. It is called on the loop.
	UsedBytes func(month time.Time) int64
}

// Node is the rest of a leaf. Its methods are called on the loop.
type Node interface {
	Self() Self
	// Admits reports whether a peer's credential stands.
	Admits(host.Peer) bool
	// Banned is given entries of an upstream's [Bans].
	Banned(entries []string)
	// MayTakeUpdates is false while one from this upstream might take away what the leaf must go on showing.
	MayTakeUpdates() bool
	// Owes reports that it has writes which no upstream has acknowledged.
	Owes() bool
	// Follows reports whether an epoch is the leaf's, or one that it may move to.
	Follows(epoch.ID) bool
	// UpstreamChanged reports a new upstream, or a new epoch there. Other protocols may use its link until UpstreamDown.
	UpstreamChanged(*Upstream)
	UpstreamDown(host.Link)
}

// Self is what a leaf is.
type Self struct {
	Genesis epoch.Hash
	Epoch   epoch.ID
	// HeldAsOf is a time of day as of which it has its view, by what its disk shows.
	HeldAsOf, TimeOfDay time.Time
	// Joining says that its disk is empty, old or damaged, or that it must cross to a refounded swarm or take keys over from its lane.
	// Neither its pace nor its budget then holds.
	Joining bool
	// Midway says that it has begun to hand in a backlog.
	Midway bool
	Alarms []api.AlarmCode
	// Bans are those that it has been told of.
	Bans Bans
}

// Upstream is what a leaf knows of the node at the far end.
type Upstream struct {
	Link               host.Link
	Name, Serial, Addr string
	// Writer is its own.
	Writer  clock.WriterID
	Epoch   epoch.ID
	Current bool
	// Own is the last change that it knows of each writer that has had this leaf's name.
	Own []clock.Dot
	// Lacks has its last change of each writer of which it holds less than this leaf does, and is getting no more.
	Lacks []clock.Dot
	// HasAll says that it has been found to hold all that the leaf had from other upstreams.
	HasAll bool
	// Tokens is its [Source.Tokens].
	Tokens uint64
	// Its time of day was TimeOfDay, give or take TimeError, at TimeAt on this node's steady clock.
	TimeOfDay, TimeAt time.Time
	TimeError         time.Duration
	SureOfTime        bool
	Leaps             string // see [Source.Leaps]
	// HasFed says that a whole update has come by this link.
	HasFed bool
}

// Client is a leaf's end of the link.
type Client struct {
	host     host.Host
	opts     Options
	node     Node
	sink     Sink
	log      *slog.Logger
	instance uint64

	dialler
	line *line // nil while there is none
	inflow
	spending
	// asOf is the latest time at which a current upstream held no more than this leaf does now. It is zero if none is known.
	// updatedAt is the same of any upstream.
	asOf, updatedAt time.Time
}

// line is a link that is up. Until the first pulse, only the leaf speaks.
type line struct {
	Upstream
	peer     host.Peer
	address  *address
	upAt     time.Time
	dialTook time.Duration
	heard    bool
	// catchingUp is the upstream's [Source.CatchingUp].
	catchingUp bool
	// usefulAt is when the upstream was last current, on an epoch that the leaf follows. It has been so since usefulSince.
	usefulAt, usefulSince time.Time

	// wanting says that the upstream has the terms for the next update, as of wantedAt.
	wanting  bool
	wantedAt time.Time
	// receivedBytes counts the pieces' data.
	receivedBytes uint64
	owesReceipt   bool
	timing        timing
	// seen counts the updates that have ended.
	seen uint64
	// moved says that the upstream is wrong about the leaf's position. Unsure says that the want which told it may have crossed an update.
	moved, unsure bool
	// yields says that the position is long, and waits for the leaf's writes.
	yields bool
}

// NewClient returns one that dials at its first tick.
func NewClient(h host.Host, opts Options, n Node, s Sink, log *slog.Logger) *Client {
	opts.Pace = cmp.Or(opts.Pace, DefaultPace)
	c := &Client{host: h, opts: opts, node: n, sink: s, log: log, instance: h.Rand().Uint64()}
	c.spending = spending{allowance: allowance.New(opts.MonthlyBytes), pace: opts.Pace}
	c.vainSince, c.tickedAt = h.Now(), h.Now()
	for _, addr := range opts.Upstreams {
		c.addresses = append(c.addresses, &address{addr: addr})
	}
	return c
}

// Upstream is nil while the leaf has none.
func (c *Client) Upstream() *Upstream {
	if c.line == nil || !c.line.heard {
		return nil
	}
	return &c.line.Upstream
}

// AsOf is the latest time, by the steady clock, at which a current upstream is known to have held no more than the leaf does. It may be zero.
func (c *Client) AsOf() time.Time { return c.asOf }

// Moved says that the leaf's position has changed by other means than an update, as at a swap.
func (c *Client) Moved() {
	if l := c.line; l != nil {
		l.moved, l.unsure, l.wanting = true, l.unsure || l.wanting, false
	}
}

// Hurry asks for the next update at once, whatever the pace. It is for a client that waits to see a write which another node has made for it.
func (c *Client) Hurry() {
	c.hurried = true
	if l := c.line; l != nil && c.isIdle() {
		c.sendWant(l, c.host.Now())
	}
}

// HurryWithinBudget is [Client.Hurry], unless the budget holds the next update back.
func (c *Client) HurryWithinBudget() {
	if c.wait(c.host.Now()) <= 0 {
		c.Hurry()
	}
}

// Doubt says that the leaf may hold less than it did. It starts afresh, on a new link.
func (c *Client) Doubt() {
	c.hangUp()
	c.asOf, c.updatedAt = time.Time{}, time.Time{}
}

// Tick does what is due.
func (c *Client) Tick() {
	now := c.host.Now()
	if now.Sub(c.countedAt) >= time.Second {
		c.count(now)
	}
	c.tendLink(now)
	c.advance()
}

// Receive handles a frame that the package [Owns].
func (c *Client) Receive(link host.Link, body []byte) error {
	l := c.line
	f, err := decode(body)
	if err != nil || l == nil || l.Link != link {
		return err
	}
	switch f := f.(type) {
	case welcome:
		l.Own, l.Writer = f.own, f.writer
	case banned:
		c.node.Banned(f.entries)
	case goodbye:
		if f.detail == errShutOut.Error() {
			c.shutOut(f.alarm(l.Name))
		} else {
			c.refused(f.alarm(l.Name))
		}
	case pulse:
		// A removal that the leaf has only been told of may have been lost with the disk that took it.
		if !f.current && c.node.Self().Bans.Has(Removal(l.Name)) {
			c.shun(l)
		} else {
			c.takePulse(l, f)
		}
	case piece:
		l.receivedBytes, l.owesReceipt = l.receivedBytes+uint64(len(f.data)), l.owesReceipt || f.wantsReceipt
		c.giveReceipt(l)
		return c.takePiece(f)
	case outlook:
		c.takeOutlook(l, f)
	case end:
		return c.takeEnd(f)
	default:
		return outOfTurn(f)
	}
	return nil
}

func (c *Client) takePulse(l *line, p pulse) {
	now := c.host.Now()
	sent := l.timeOf(p.at, now)
	// A pulse that has waited behind an update tells the time less well than an older one.
	if doubt := now.Sub(sent) / 2; !l.heard || doubt <= l.TimeError+now.Sub(l.TimeAt)/16 {
		l.TimeOfDay, l.TimeAt, l.TimeError = time.UnixMilli(p.timeOfDay), sent.Add(doubt), doubt
		l.SureOfTime = p.sureOfTime
	}
	if p.current && !l.Current {
		l.wantedAt = time.Time{} // its updates count for more from now on
	}
	l.Current, l.catchingUp, l.Tokens, l.HasAll, l.Leaps = p.current, p.catchingUp, p.tokens, l.HasAll || p.hasAll, p.leaps
	for _, d := range p.lacks {
		if !slices.ContainsFunc(l.Lacks, func(known clock.Dot) bool { return known.Writer == d.Writer }) {
			l.Lacks = append(l.Lacks, d)
		}
	}
	if p.level && p.updates == l.seen && c.isIdle() {
		c.holdsAllOf(sent, p.current)
	}
	if isNew := !l.heard; isNew || p.epoch != (epoch.ID{}) {
		if l.heard, l.Epoch, l.address.refusal = true, p.epoch, (api.Alarm{}); isNew {
			c.log.Info("linked to an upstream", "peer", l.Name, "epoch", l.Epoch)
		}
		c.node.UpstreamChanged(&l.Upstream)
	}
}

func (l *line) timeOf(at moment, now time.Time) time.Time {
	return l.upAt.Add(min(at, now.Sub(l.upAt)))
}

func (c *Client) holdsAllOf(at time.Time, current bool) {
	if at.After(c.updatedAt) {
		c.updatedAt = at
	}
	if current && at.After(c.asOf) {
		c.asOf = at
	}
}

// sendWant gives the terms for the next update, or if the leaf is busy with one, only shows that it is alive.
func (c *Client) sendWant(l *line, now time.Time) {
	c.count(now)
	self, position := c.node.Self(), ""
	if c.isReady() && l.moved {
		position = string(c.sink.Position(l.peer))
		l.yields = len(position) > smallBytes
	}
	w := want{at: now.Sub(l.upAt), ready: c.isReady(), seen: l.seen, epoch: self.Epoch.Number, age: c.age(self)}
	c.closing = c.needsAnEnd(l)
	w.keepsOpen = c.isLane() && c.receiving && !c.closing
	c.setTerms(&w, self, now)
	for _, code := range self.Alarms {
		w.alarms = append(w.alarms, string(code))
	}
	if w.ready && l.moved {
		w.position, w.partial, l.moved = position, resume.At(c.remnant), false
	}
	l.wanting, l.wantedAt = w.ready, now
	send(c.host, l.Link, w)
}

// age is how old the leaf's view is. It is negative if there is no view.
func (c *Client) age(self Self) time.Duration {
	if self.Epoch.Number == 0 {
		return -time.Millisecond
	}
	age := max(self.TimeOfDay.Sub(self.HeldAsOf), 0)
	if !c.asOf.IsZero() {
		age = min(age, c.host.Now().Sub(c.asOf))
	}
	return age
}
