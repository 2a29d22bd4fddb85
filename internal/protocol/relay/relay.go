// Package relay keeps the nodes of one epoch in step: it brings every change to
// every node, about once, over a handful of links each.
//
// It is anti-entropy over broadcast trees, like Plumtree (Leitão, Pereira and
// Rodrigues, "Epidemic Broadcast Trees", 2007). Neighbours report their clocks, which
// are version vectors, to one another. A node that sees it is behind catches up in one
// of two ways:
//
//   - It streams: it subscribes to that writer at one neighbour, its source, which
//     sends each change as it comes, from the tail that it keeps in memory.
//   - It backfills: across a long gap it downloads a run, which is the net effect of
//     the missing changes. One node packs the run, and package transfer then spreads
//     those same bytes, from all who have any of them.
//
// Unlike Plumtree, each writer has a tree of its own, so that all nodes share the
// relaying; and whole clocks take the place of announcing each message.
//
// Clocks are the only truth. A span is applied if it extends the clock and
// ignored otherwise, so no loss, switch or repeat can skip a change or count it
// twice; everything else here is about speed and bytes.
//
// The parts are:
//
//	receive.go, source.go, backfill.go   the receiving half: what to ask for, and of whom
//	inbox.go                             live changes that wait for the processor
//	remnant.go                           what both ends keep of a run through an outage
//	remainder.go, parent.go              the last of a cut's changes, for a node that an epoch has overtaken
//	crowd.go                             who packs which run, when many nodes lack the same
//	ahead.go, carry.go                   runs that are packed, and passed on, while their receiver ends its fetch
//	serve.go, burst.go, pack.go          the serving half: what neighbours have asked for
//	encode.go, unpack.go                 rows to the bytes of a run, and those bytes into the store
//	report.go, report_codec.go           clocks, requests and notices on a link
//	coders.go                            live changes on a link
//	writer.go, tail.go, run.go           the state that the halves share
//	handin.go                            changes that come or go by other ways
//
// A Relay is a state machine on the loop (see package host). The caller must:
//
//  1. call SetEpoch before anything can be exchanged, and after every swap;
//  2. call SetNeighbour before passing on a link's frames, and whenever the
//     neighbour's epoch changes;
//  3. Publish every local write, in order, once it is durable and applied;
//  4. tick the scheduler, and then the relay;
//  5. close a link if Receive returns an error, and DropNeighbour when it is down.
package relay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
)

// Store is the replica whose changes are relayed.
type Store interface {
	// Clock may leave out the writers that are no further than the epoch's cut.
	Clock() clock.Vector
	// Apply runs on the loop. An error means "not now", unless it wraps
	// [wire.ErrMalformed], which blames the sender. The store may have taken some
	// of the spans before it failed, and must ignore those when they come again.
	Apply([]crdt.Span) error
	// Ingest runs off the loop. It may take some packed runs, of different writers, as they are, if those have at least so many
	// bytes between them, and returns their indexes. The others must be unpacked, and given to Apply. An error may be a [Culprit].
	Ingest(ctx context.Context, packed []string, leastBytes int) (taken []int, err error)
	// MayTakeRuns is false while the node has room and time for live changes, but for no more runs.
	MayTakeRuns() bool
	// MaySendRuns is false while no run should be read, because they will soon be smaller.
	MaySendRuns() bool
	// Runs runs off the loop. For each dot, in order, it returns all of that
	// writer's later changes. To bound its memory it may leave out the last
	// writers, and end a run early.
	Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error)
	// UseKeys runs off the loop, and calls use with the keys of an epoch's snapshot.
	// It fails if the store is on another epoch, or could not read them.
	UseKeys(ctx context.Context, id epoch.ID, use func(codec.Keys)) error
	// ForgetKeys says that whatever UseKeys has kept will not be needed soon.
	ForgetKeys()
}

// Config describes the node. Sizes left at zero take their defaults.
type Config struct {
	Self clock.WriterID
	Log  *slog.Logger
	// TailBytes bounds the recent changes kept in memory, and RunBytes the packed runs.
	TailBytes, RunBytes int
	// IngestBytes is how many bytes of packed runs are worth a table of their own in the store.
	IngestBytes int
	// SmallGap is how many changes may be sent without waiting for spare bandwidth.
	SmallGap clock.Seq
	// AbridgeAlways has runs name keys by place however little that saves. With random keys, places took a return from 54 s
	// to 31, and a node uses them then in any case. It is off because keys that follow a pattern are not worth the lookups;
	// that has not been measured. Turn it on only in tests, whose runs are too small to qualify. See
	// journal/117-naming-keys-by-place.md.
	AbridgeAlways bool
	// BatchTakes is the least time between two batches of live changes. It gains a simulated node, whose work takes no time,
	// a use for its inbox. It only slows a real one, so set it only in tests.
	// See journal/740-a-node-that-is-short-of-processor.md.
	BatchTakes time.Duration
	// Streaming, if set, is told of each span just before it is sent from the tail, and not by way of [Store.Runs].
	Streaming func(crdt.Span)
	// HasHandedIn, if set, reports that this node's backlog has gone ahead of it, so that nobody needs a run of it from here.
	HasHandedIn func() bool
	// AllSilent, if set, reports that the node may just have been cut off.
	AllSilent func() bool
}

// A frame's first byte says what it is. The numbers between belong to packages transfer and handin.
const (
	frameReport = iota + 1
	frameSpans
	// These two are from protocol 12 on.
	frameStraggling = 8
	frameDifference = 9
)

// Relay is one node's part in live sync.
type Relay struct {
	*shared
	in  *receiver
	out *server

	report report // scratch

	publishedAt time.Time

	caughtUp bool
	inStepAt time.Time // when a neighbour was last on this epoch
}

// shared is the state that both halves use.
type shared struct {
	host     host.Host
	cfg      Config
	store    Store
	transfer *transfer.Transfer
	traffic  *transfer.Traffic
	born     time.Time
	stats    Stats

	epoch epoch.ID
	cut   clock.Vector

	peers    []*peer
	byLink   map[host.Link]*peer
	writers  []*writerState
	byWriter map[clock.WriterID]*writerState
	// advances counts the times that the clock has moved, so idle links cost nothing.
	advances uint64

	// parent is nil unless a neighbour straggles. ParentInUse is the one that a job is reading, which closes it if it has been dropped.
	parent, parentInUse *parent

	tail tail
	runs runCache
	// packingOwn says that a job is making a run of this node's own changes. Nobody else can,
	// and the whole swarm may be waiting for it, so unpacking does not compete with it. See journal 78.
	// On a node that is swamped that job may take a minute, so there it does.
	packingOwn bool
}

// New returns a relay with no epoch and no neighbours.
func New(h host.Host, cfg Config, s Store, t *transfer.Transfer) *Relay {
	cfg.TailBytes = cmp.Or(cfg.TailBytes, defaultTailBytes)
	cfg.RunBytes = cmp.Or(cfg.RunBytes, defaultRunBytes)
	cfg.IngestBytes = cmp.Or(cfg.IngestBytes, defaultIngestBytes)
	cfg.SmallGap = cmp.Or(cfg.SmallGap, defaultSmallGap)
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	c := &shared{
		host: h, cfg: cfg, store: s, transfer: t, born: h.Now(),
		byLink:   map[host.Link]*peer{},
		byWriter: map[clock.WriterID]*writerState{},
	}
	c.tail = tail{limitBytes: cfg.TailBytes, isLacked: c.isLacked}
	r := &Relay{shared: c, in: &receiver{shared: c}, out: &server{shared: c}}
	c.traffic = t.Register(host.TopicRelay, r.in)
	r.in.recoverRemnants()
	return r
}

// SetEpoch moves to an epoch whose snapshot holds cut. Sources, the tail and most runs
// stay, since changes mean the same in every epoch: each link merely pauses
// until its far end has moved too.
func (r *Relay) SetEpoch(id epoch.ID, cut clock.Vector) {
	first := r.epoch == epoch.ID{}
	if id.Number > r.epoch.Number+1 || r.farBeyond(cut) {
		r.caughtUp = false // this is a rejoin, not a rollout
	}
	r.retireIdleWriters()
	held := r.store.Clock().Clone()
	if !first {
		// The store may hold local writes that are still on their way to Publish.
		// Counting them now would leave a hole in the tail, and so cost a scan.
		held[r.cfg.Self] = cut[r.cfg.Self]
	}
	if id != r.epoch {
		r.in.remainder = remainder{straggles: r.in.remainder.straggles}
		r.dropAbridgedRuns()
	}
	r.dropRunsWithin(cut)
	r.epoch = id
	r.cut = cut.Clone()
	held.Merge(cut)
	r.adopt(held)
	r.arrive()
}

// Reset starts again from the store's clock, which has gone back.
func (r *Relay) Reset() {
	r.tail.clear()
	r.dropParent()
	r.out.discardPacking()
	r.in.dropCargo()
	r.in.remnants = nil
	r.in.unpacker.queue = nil
	r.in.unpacker.queuedBytes = 0
	for _, w := range r.writers {
		w.becomeIdle()
		w.have = 0
		for len(w.runs) > 0 {
			r.dropRun(w.runs[0])
		}
	}
	r.caughtUp = false
	held := r.store.Clock().Clone()
	held.Merge(r.cut)
	r.adopt(held)
}

// adopt raises every writer to the given clock, and tells the neighbours afresh.
func (r *Relay) adopt(held clock.Vector) {
	for _, d := range held.Beyond(r.cut).Dots() {
		r.writer(d.Writer)
	}
	now := r.host.Now()
	for _, w := range r.writers {
		w.have = max(w.have, held[w.id])
		r.in.watch(w, now)
		r.wakeSubscribers(w)
	}
	for _, p := range r.peers {
		p.owesClock = true
	}
}

// SetNeighbour adds a neighbour, or notes that its epoch has changed.
func (r *Relay) SetNeighbour(link host.Link, depot string, version host.Version, id epoch.ID) {
	p := r.peer(link)
	if p == nil {
		p = newPeer(link, depot, version)
		p.metAt = r.host.Now()
		p.catchUpQueue = r.transfer.Uplink.Queue(link, uplink.CatchUp, func(most int) (int, bool) { return r.out.catchUp(p, most) })
		if id.Number != r.epoch.Number && id.Number > 0 && r.epoch.Number > 0 {
			p.metApartAt = p.metAt
		}
		r.peers, r.byLink[link] = append(r.peers, p), p
		r.transfer.AddLink(link, depot)
	}
	if p.epoch != id {
		p.epoch, p.approach = id, approach{}
		p.heardAt = r.host.Now()
	}
}

// DropNeighbour forgets a link. Its writers go to whoever next proves to be ahead.
func (r *Relay) DropNeighbour(link host.Link) {
	p := r.peer(link)
	if p == nil {
		return
	}
	r.keepRunsFor(p)
	if r.isServedFromParent(p) {
		r.parent.awaitedUntil = r.host.Now().Add(parentOutlasts)
	}
	r.transfer.DropLink(link)
	p.catchUpQueue.Sleep()
	delete(r.byLink, link)
	r.peers = slices.DeleteFunc(r.peers, func(q *peer) bool { return q == p })
	for _, w := range r.writers {
		if w.source != nil && w.source.peer == p {
			w.becomeIdle()
		}
		w.subscriptions = slices.DeleteFunc(w.subscriptions, func(s *subscription) bool {
			if s.peer == p && s.streamed > s.has {
				w.lostUpTo = max(w.lostUpTo, s.streamed)
			}
			if s.peer == p && s.state == sending {
				s.state = unsubscribed // it may be held, and whatever it took on waking would count as sent
			}
			return s.peer == p
		})
	}
}

// Publish passes on local writes, which the store already holds durably.
func (r *Relay) Publish(own []crdt.Span) {
	now := r.host.Now()
	for _, span := range own {
		if w := r.writer(span.Writer); span.To > w.have {
			if now.Sub(r.publishedAt) >= loneAfter {
				w.hurryUpTo = max(w.hurryUpTo, span.To)
			}
			w.isOwn, r.out.published = true, clock.Dot{Writer: span.Writer, Seq: span.To}
			r.extend(w, span)
		}
	}
	r.publishedAt = now
}

// Hurry has the changes up to these passed on without waiting for company, now or when they come.
func (r *Relay) Hurry(changes []clock.Dot) {
	for _, d := range changes {
		if w := r.byWriter[d.Writer]; w != nil && d.Seq > w.hurryUpTo {
			w.hurryUpTo = d.Seq
			r.wakeSubscribers(w)
		}
	}
}

// NoteHeartbeat says that a packet is about to leave on every link, in this tick. What has been gathered can go with it.
func (r *Relay) NoteHeartbeat() {
	for _, p := range r.peers {
		p.liveDueAt = time.Time{}
		r.notePacket(p)
	}
}

// notePacket says that something leaves on a link in this tick. Offers of runs go with it.
func (c *shared) notePacket(p *peer) {
	if !p.hasPacket {
		p.hasPacket = true
		c.transfer.Uplink.NotePacket()
	}
	c.transfer.Flush(p.link)
}

// NoteApplied says that the store may since have taken some spans that it refused.
func (r *Relay) NoteApplied(spans []crdt.Span) {
	held := r.store.Clock()
	for _, span := range spans {
		r.catchUp(r.writer(span.Writer), held)
	}
}

// Receive handles a frame. An error means that the link must be closed.
func (r *Relay) Receive(link host.Link, body []byte) error {
	p := r.peer(link)
	if p == nil {
		return fmt.Errorf("relay frame on link %d, which has no neighbour", link)
	}
	now := r.host.Now()
	if now.Sub(p.heardAt) > lateAfter {
		p.resumedAt = now
	}
	p.heardAt = now
	if transfer.Carries(body) {
		err := r.transfer.Receive(link, host.Frame{Topic: host.TopicRelay, Body: body})
		r.in.unpack()
		return err
	}
	in := wire.NewReader(string(body))
	kind := in.Byte()
	epochNumber := in.Uvarint()
	switch kind {
	case frameReport:
		r.stats.ControlBytesIn += uint64(len(body))
		return r.receiveReport(p, epochNumber, in)
	case frameSpans:
		r.stats.SpanBytesIn += uint64(len(body))
		return r.in.receiveBatch(p, epochNumber, in.Rest())
	case frameStraggling:
		return r.out.receiveStraggling(p, epochNumber, in)
	case frameDifference:
		return r.in.receiveDifference(p, epochNumber, in)
	}
	return fmt.Errorf("relay frame of kind %d: %w", kind, wire.ErrMalformed)
}

// Tick does all the asking and sending.
func (r *Relay) Tick() {
	now := r.host.Now()
	r.in.tick(now)
	r.in.tendRemainder(now)
	r.out.tick(now)
	r.tendParent(now)
	r.trimRuns(now)
	r.tail.trim()
	r.in.trimRemnants()
	for _, p := range r.peers {
		r.sendReport(p, now)
		p.hasPacket = false
	}
	r.transfer.Advance()
	r.updateCaughtUp(now)
}

func (c *shared) peer(link host.Link) *peer { return c.byLink[link] }

// inStep reports whether changes may pass between this node and p.
func (c *shared) inStep(p *peer) bool { return p.epoch == c.epoch && c.epoch.Number != 0 }

func (c *shared) newFrame(kind byte) []byte {
	return wire.AppendUvarint(append(make([]byte, 0, 64), kind), c.epoch.Number)
}

func (c *shared) send(p *peer, body []byte) {
	c.host.Send(p.link, host.Frame{Topic: host.TopicRelay, Body: body})
}
