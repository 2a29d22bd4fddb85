// Package rejoin fetches a snapshot from many peers at once, and serves
// snapshots to others who do the same.
//
// A snapshot is a set of pieces for package transfer. The first piece is its
// manifest. Each of the others is one key range, as its difference from an epoch
// that the fetcher already has. The manifest must hash to the epoch's ID, and each
// range must rebuild to its hash in the manifest. Only ranges that have done so
// are offered to others. A node that holds the epoch's changes is spared their values: see tail.go.
//
// This is state transfer checked by a Merkle tree, as in PBFT (Castro and Liskov,
// "Practical Byzantine Fault Tolerance and Proactive Recovery", 2002, section 6.2).
// Ours has a tree of two levels, and moves the difference within a range instead of
// the whole range. So a piece is checked by what it rebuilds, and not by its bytes.
//
// Pieces come from the node's neighbours. If few of them hold the snapshot, it
// dials other holders too. A fetch outlasts cuts, bad sources and a full disk; the
// snapshot store carries its progress across crashes and changes of target.
//
// A Rejoin is a state machine on the loop of package host. The caller gives it
// ticks, neighbours, the events of bulk links and the frames of its topic. It closes
// a link when Receive fails, and calls Close once the loop and its jobs have ended.
// At most two jobs run at once: one that builds, and one that reads for others.
package rejoin

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Config describes the node.
type Config struct {
	// RoundTrip, if set, is that to the neighbours.
	RoundTrip func() time.Duration
	// Holders lists the addresses worth dialling for a snapshot, likeliest first.
	Holders func(epoch.ID) []string
	// CheckRoom, if set, fails unless the disk can spare that many bytes for a snapshot.
	CheckRoom func(bytes int64) error
	// Tail, if set, returns the node's changes within an epoch's cut, or nil while it lacks some of [snapshot.Manifest.Tail].
	Tail func(*snapshot.Manifest) (tail snapshot.Tail, release func())
	Log  *slog.Logger
}

// Rejoin is one node's client and server.
type Rejoin struct {
	host     host.Host
	cfg      Config
	shelf    *snapshot.Shelf
	transfer *transfer.Transfer
	traffic  *transfer.Traffic
	stats    Stats

	neighbours []neighbour
	guests     []*guest
	aloneAt    time.Time // when it last had no neighbour

	// The client.
	fetch    *fetch   // nil when idle
	retired  []*fetch // ended, but still holding files
	recalled recalled
	lastBase epoch.ID // of the latest fetch
	building bool     // a job is using a fetch's builder or base

	// The server.
	offers  []*offer // in the order that they get their next job
	cache   cache
	kept    []kept // oldest first
	reading bool   // a job is opening a snapshot or making differences
}

type neighbour struct {
	link  host.Link
	addr  string
	epoch epoch.ID
}

// New makes an idle Rejoin.
func New(h host.Host, cfg Config, shelf *snapshot.Shelf, t *transfer.Transfer) *Rejoin {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.CheckRoom == nil {
		cfg.CheckRoom = func(int64) error { return nil }
	}
	r := &Rejoin{host: h, cfg: cfg, shelf: shelf, transfer: t}
	r.traffic = t.Register(host.TopicRejoin, r)
	r.recall()
	return r
}

// SetNeighbour adds a neighbour, or notes that its epoch has changed.
func (r *Rejoin) SetNeighbour(link host.Link, depot, addr string, id epoch.ID) {
	r.transfer.AddLink(link, depot)
	r.neighbours = slices.DeleteFunc(r.neighbours, func(n neighbour) bool { return n.link == link })
	n := neighbour{link, addr, id}
	r.neighbours = append(r.neighbours, n)
	if r.fetch != nil {
		r.fetch.enlist(n)
		r.transfer.Advance()
	}
}

// HasNeighbours reports whether there is anybody to ask for a snapshot.
func (r *Rejoin) HasNeighbours() bool { return len(r.neighbours) > 0 }

// LinkDown reports the end of a link, whether to a neighbour or a bulk one.
func (r *Rejoin) LinkDown(link host.Link) {
	for _, o := range r.offers {
		o.awaited = o.awaited || o.set.IsDownloader(link)
	}
	if r.keepPiecesFor(link); r.fetch != nil {
		r.fetch.noteSource(link)
	}
	r.transfer.DropLink(link)
	r.neighbours = slices.DeleteFunc(r.neighbours, func(n neighbour) bool { return n.link == link })
	r.guests = slices.DeleteFunc(r.guests, func(g *guest) bool { return g.link == link })
	if r.fetch != nil {
		r.fetch.forgetDialled(link)
	}
}

// Tick handles timeouts and retries. Transfers themselves are driven by events,
// so that a fast link does not wait for it.
func (r *Rejoin) Tick() {
	now := r.host.Now()
	if !r.HasNeighbours() {
		r.aloneAt = now
	}
	if f := r.fetch; f != nil {
		f.meter.sample(now, f.receivedBytes())
		f.seek(now)
		f.seekTail(now)
	}
	for _, o := range slices.Clone(r.offers) {
		o.refresh(now)
	}
	r.dropIdleGuests(now)
	r.cache.expire(now)
	r.trimKept(now)
	r.advance()
	r.transfer.Advance()
}

// Receive handles one frame. After an error the caller closes the link.
func (r *Rejoin) Receive(link host.Link, body []byte) error {
	r.noteHeard(link)
	err := r.transfer.Receive(link, host.Frame{Topic: host.TopicRejoin, Body: body})
	r.advance()
	return err
}

// Close lets go of every snapshot. The loop and its jobs must have ended.
func (r *Rejoin) Close() {
	if r.fetch != nil {
		r.retired = append(r.retired, r.fetch)
	}
	for _, f := range r.retired {
		f.release()
	}
	for _, o := range r.offers {
		o.hold(nil)
	}
	r.fetch = nil
	r.retired = nil
	r.offers = nil
}

// advance starts whatever the last event has made possible.
func (r *Rejoin) advance() {
	if f := r.fetch; f != nil {
		f.callBack()
	}
	r.build()
	r.read()
}

// job runs work off the loop and then done on it, and keeps running set meanwhile.
func (r *Rejoin) job(running *bool, work func(context.Context), done func()) {
	*running = true
	r.host.Go(work, func() {
		*running = false
		done()
		r.transfer.Advance()
		r.advance()
	})
}

// backOff doubles first for each earlier failure, up to limit, and adds up to
// half again at random so that a crowd does not come back together.
func (r *Rejoin) backOff(first, limit time.Duration, earlier int) time.Time {
	d := min(first<<min(earlier, 16), limit)
	return r.host.Now().Add(d + time.Duration(r.host.Rand().Int64N(int64(d/2))))
}
