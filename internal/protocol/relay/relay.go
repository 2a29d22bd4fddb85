// Package relay keeps the nodes of one epoch in step: it brings every change to
// every node, about once, over a handful of links each.
//
// Neighbours report their clocks to one another. A node takes each writer's
// stream from just one neighbour, its source, so every writer has a broadcast
// tree of its own and the relaying is shared by all. There are two ways to ask:
//
//   - To follow is to be sent each change as it comes, from the tail that the
//     source keeps in memory. This traffic is never paced.
//   - To fetch is to be brought across a large gap, by runs if need be, and then
//     to follow. A node has only a few fetches open on each link, so a backlog
//     spreads like a torrent: rarest first, from whoever has time. This traffic
//     gets the uplink that following leaves.
//
// Clocks are the only truth. A span is applied if it extends the clock and
// ignored otherwise, so no loss, switch or repeat can skip a change or count it
// twice; everything else here is about speed and bytes.
//
// A Relay is a state machine on the loop (see package host). The caller must:
//
//  1. call SetEpoch before anything can be exchanged, and after every swap;
//  2. call SetNeighbour before passing on a link's frames, and whenever the
//     neighbour's epoch changes;
//  3. Publish every local write, in order, once it is durable and applied;
//  4. close a link if Receive returns an error, and DropNeighbour when it is down.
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
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
)

// Store is the replica whose changes are relayed.
type Store interface {
	Clock() clock.Vector
	// Apply runs on the loop, and takes all of the spans or none. An error means
	// "not now", unless it wraps [wire.ErrMalformed], which blames the sender.
	Apply([]crdt.Span) error
	// Withheld returns a writer's last change that shows, if Apply has taken later
	// ones that do not yet. When they do, the caller says so with [Relay.NoteShown].
	Withheld(clock.WriterID) (shown clock.Seq, ok bool)
	// BusyForRuns reports that the node has room and time for live changes, but for no more runs.
	BusyForRuns() bool
	// Runs runs off the loop. For each dot, in order, it returns all of that
	// writer's later changes. To bound its memory it may leave out the last
	// writers, and end a run early.
	Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error)
}

// Config describes the node. Sizes left at zero take their defaults.
type Config struct {
	Self clock.WriterID
	// UplinkBytesPerSec paces fetches. At zero, only the links' queues do.
	UplinkBytesPerSec int64
	Log               *slog.Logger

	// TailBytes bounds the recent spans kept in memory, and RunBytes the runs:
	// that much of those that are packed, and as much of those that are not.
	TailBytes, RunBytes int
	// ChunkBytes is the most that a fetch puts ahead of a live frame at a time.
	ChunkBytes int
	// SmallGap is how many changes may be asked for without waiting for a turn.
	SmallGap clock.Seq
}

const (
	defaultTailBytes  = 96 << 20
	defaultRunBytes   = 64 << 20
	defaultChunkBytes = 16 << 10
	defaultSmallGap   = 1024
)

// A frame's first byte says what it is. A new format takes new numbers.
const (
	frameReport = iota + 1
	frameSpans
	frameChunk
)

// Relay is one node's part in live sync.
type Relay struct {
	host  host.Host
	cfg   Config
	store Store
	born  time.Time

	epoch epoch.ID
	cut   clock.Vector

	peers    []*peer
	streams  []*stream
	byWriter map[clock.WriterID]*stream
	// behind lists the streams of which some neighbour may have more.
	behind []*stream
	// news counts the times that the clock has moved, so idle links cost nothing.
	news uint64
	// batches counts the batches received.
	batches uint64

	tail     tail
	parked   parked
	scan     scanner
	packing  bool      // a job is under way
	servedAt time.Time // when a neighbour last had a fetch open
	uplink   uplink
	turns    uint64      // that neighbours' fetches have had
	batch    []crdt.Span // scratch

	// Nothing is asked for before askAfter, because the store refused changes.
	askAfter time.Time
	refusals int
	// only, unless it is nil, has the only writers that are asked for.
	only map[clock.WriterID]bool

	suspects *transfer.Suspects

	caughtUp bool
	inStepAt time.Time // when a neighbour was last on this epoch
	stats    Stats
}

// New returns a relay with no epoch and no neighbours.
func New(h host.Host, cfg Config, s Store) *Relay {
	cfg.TailBytes = cmp.Or(cfg.TailBytes, defaultTailBytes)
	cfg.RunBytes = cmp.Or(cfg.RunBytes, defaultRunBytes)
	cfg.ChunkBytes = min(cmp.Or(cfg.ChunkBytes, chunkBytesFor(cfg.UplinkBytesPerSec)), maxLiveBytes)
	cfg.SmallGap = cmp.Or(cfg.SmallGap, defaultSmallGap)
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	now := h.Now()
	return &Relay{
		host: h, cfg: cfg, store: s, born: now,
		suspects: transfer.NewSuspects(h, cfg.Log),
		byWriter: map[clock.WriterID]*stream{},
		tail:     tail{spanLimit: cfg.TailBytes, runLimit: cfg.RunBytes},
		uplink:   uplink{capacity: float64(cfg.UplinkBytesPerSec), tickedAt: now},
	}
}

// SetEpoch moves to an epoch whose snapshot holds cut. Sources and the tail
// stay, since changes mean the same in every epoch: each link merely pauses
// until its far end has moved too.
func (r *Relay) SetEpoch(id epoch.ID, cut clock.Vector) {
	first := r.epoch == epoch.ID{}
	if id.Number > r.epoch.Number+1 || r.farBeyond(cut) {
		r.caughtUp = false // this is a rejoin, not a rollout
	}
	r.retireIdleStreams()
	held := r.store.Clock().Clone()
	if !first {
		// The store may hold local writes that are still on their way to Publish.
		// Counting them now would leave a hole in the tail, and so cost a scan.
		held[r.cfg.Self] = cut[r.cfg.Self]
	}
	r.epoch, r.cut = id, cut.Clone()
	held.Merge(cut)
	r.adopt(held)
}

// Reset starts again from the store's clock, which has gone back.
func (r *Relay) Reset() {
	r.tail.clear()
	r.scan.stale = r.scan.running
	for _, s := range r.streams {
		s.leave()
		s.have = 0
	}
	r.caughtUp = false
	held := r.store.Clock().Clone()
	held.Merge(r.cut)
	r.adopt(held)
}

// adopt raises every stream to the given clock, and tells the neighbours afresh.
func (r *Relay) adopt(held clock.Vector) {
	for _, d := range held.Beyond(r.cut).Dots() {
		r.stream(d.Writer)
	}
	now := r.host.Now()
	for _, s := range r.streams {
		s.have = max(s.have, held[s.writer])
		s.coming.withdraw()
		r.watch(s, now)
		s.wake()
	}
	for _, p := range r.peers {
		p.owesClock = true
	}
}

// SetNeighbour adds a neighbour, or notes that its epoch has changed.
func (r *Relay) SetNeighbour(link host.Link, name string, id epoch.ID) {
	p := r.peer(link)
	if p == nil {
		p = newPeer(link)
		p.name = name
		r.peers = append(r.peers, p)
	}
	if p.epoch != id {
		p.epoch, p.heardAt = id, r.host.Now()
	}
}

// DropNeighbour forgets a link. Its streams go to whoever next proves to be ahead.
func (r *Relay) DropNeighbour(link host.Link) {
	p := r.peer(link)
	if p == nil {
		return
	}
	r.peers = slices.DeleteFunc(r.peers, func(q *peer) bool { return q == p })
	for _, s := range r.streams {
		if s.source != nil && s.source.peer == p {
			s.leave()
		}
		s.ties = slices.DeleteFunc(s.ties, func(t *tie) bool { return t.peer == p })
	}
}

// Publish passes on local writes, which the store already holds durably.
func (r *Relay) Publish(own []crdt.Span) {
	for _, span := range own {
		if s := r.stream(span.Writer); span.To > s.have {
			r.extend(s, span)
		}
	}
}

// NoteShown says that the store withholds less than it did.
func (r *Relay) NoteShown() { r.news++ }

// NoteBulk says that the node has sent more bytes of snapshots, which go before fetches.
func (r *Relay) NoteBulk(bytes int) { r.uplink.bulk.add(bytes) }

// Receive handles a frame. An error means that the link must be closed.
func (r *Relay) Receive(link host.Link, body []byte) error {
	p := r.peer(link)
	if p == nil {
		return fmt.Errorf("relay frame on link %d, which has no neighbour", link)
	}
	p.heardAt = r.host.Now()
	in := wire.NewReader(string(body))
	kind, number := in.Byte(), in.Uvarint()
	// Either end may have swapped while the frame was on its way.
	current := number == r.epoch.Number && r.inStep(p)
	switch kind {
	case frameReport:
		r.stats.ControlBytesIn += uint64(len(body))
		return r.receiveReport(p, number, in)
	case frameSpans:
		r.stats.SpanBytesIn += uint64(len(body))
		err := r.receiveSpans(p, current, in.Rest())
		if err != nil {
			r.suspects.Blame(p.name, err)
		}
		return err
	case frameChunk:
		r.stats.RunBytesIn += uint64(len(body))
		return r.receiveChunk(p, current, in)
	}
	return fmt.Errorf("relay frame of kind %d: %w", kind, wire.ErrMalformed)
}

// Tick does all the asking and sending.
func (r *Relay) Tick() {
	now := r.host.Now()
	r.uplink.tick(now, slices.ContainsFunc(r.peers, (*peer).isFar))
	r.unpark()
	r.chooseSources(now)
	for _, p := range r.peers {
		if r.inStep(p) {
			r.sendLive(p, now)
		}
	}
	r.serveFetches(now)
	for _, p := range r.peers {
		r.sendReport(p, now)
	}
	r.updateCaughtUp(now)
}

func (r *Relay) peer(link host.Link) *peer {
	for _, p := range r.peers {
		if p.link == link {
			return p
		}
	}
	return nil
}

// inStep reports whether changes may pass between this node and p.
func (r *Relay) inStep(p *peer) bool { return p.epoch == r.epoch && r.epoch.Number != 0 }

func (r *Relay) newFrame(kind byte) []byte {
	return wire.AppendUvarint(append(make([]byte, 0, 64), kind), r.epoch.Number)
}

func (r *Relay) send(p *peer, body []byte) {
	r.stats.BytesOut += uint64(len(body))
	r.host.Send(p.link, host.Frame{Topic: host.TopicRelay, Body: body})
}
