// Package rejoin fetches a snapshot from many peers at once, and serves
// snapshots to others who do the same.
//
// A snapshot travels in pieces: its manifest, and for each key range the
// difference from the epoch that the fetcher has. Nothing is trusted. The
// manifest must hash to the epoch's ID, each range must rebuild to the hash in
// the manifest, and only ranges that have done so are offered to others. A fetch
// outlasts cuts, bad sources and a full disk; the shelf carries its progress
// across crashes and changes of target.
//
// A Rejoin is a state machine in the sense of package host. The caller gives it
// the events of bulk links and ticks, closes a link when Receive fails, and calls
// Close once the loop and its jobs have ended. At most two jobs run at once: one
// that builds, and one that reads for others. The messages are specified in
// docs/formats/rejoin.md.
package rejoin

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Config describes the node. The transport does the pacing; the link's capacity
// here only sizes the number of peers, and zero means that it is unknown.
type Config struct {
	UplinkBytesPerSec, DownlinkBytesPerSec int64
	// Advertise is where peers can dial this node, so that sources can refer
	// other fetchers to it. Without a host, they use the one it connects from.
	Advertise string
	// CheckRoom, if set, fails unless the disk can spare that many bytes for a snapshot.
	CheckRoom func(bytes int64) error
	// Served, if set, is told of the bytes of pieces as they are sent.
	Served func(bytes int)
	// RoundTrip, if set, says how far away peers usually are.
	RoundTrip func() time.Duration
	Log       *slog.Logger
}

// Rejoin is one node's client and server.
type Rejoin struct {
	host    host.Host
	cfg     Config
	shelf   *snapshot.Shelf
	holders func(epoch.ID) []string
	stats   Stats
	cache   cache

	sourceLimit, fetcherLimit, dialLimit int

	// The client.
	fetch    *fetch   // nil when idle
	retired  []*fetch // ended, but still holding files
	lastBase epoch.ID // of the latest fetch
	building bool     // a job is using a fetch's builder or base

	// The server.
	fetchers     []*fetcher // in the order that they get their next turn
	askers       []asker    // the latest to say hello, oldest first
	reading      bool       // a job is opening a snapshot or making differences
	lastRotation time.Time
}

// New makes an idle Rejoin. Holders lists the addresses worth trying for a
// snapshot, likeliest first.
func New(h host.Host, cfg Config, shelf *snapshot.Shelf, holders func(epoch.ID) []string) *Rejoin {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.CheckRoom == nil {
		cfg.CheckRoom = func(int64) error { return nil }
	}
	r := &Rejoin{host: h, cfg: cfg, shelf: shelf, holders: holders}
	r.setLimits()
	return r
}

// Tick handles timeouts and retries. Transfers themselves are driven by events,
// so that a fast link does not wait for it.
func (r *Rejoin) Tick() {
	now := r.host.Now()
	r.setLimits()
	if f := r.fetch; f != nil {
		f.tick(now)
	}
	r.dropStuckFetchers(now)
	r.cache.expire(now)
	r.advance()
}

// LinkUp reports a new bulk link. Whoever dialled it is the fetcher.
func (r *Rejoin) LinkUp(link host.Link, peer host.Peer) {
	if !peer.Dialled {
		r.fetchers = append(r.fetchers, &fetcher{link: link, peer: peer, active: r.host.Now()})
	} else if s := r.sourceOn(link); s != nil {
		r.fetch.greet(s, peer)
	}
}

// LinkDown reports the end of a link. Links of other protocols are ignored.
func (r *Rejoin) LinkDown(link host.Link) {
	if s := r.sourceOn(link); s != nil {
		r.fetch.drop(s)
	} else if c := r.fetcherOn(link); c != nil {
		r.dropFetcher(c)
	}
}

// Receive handles one frame. After an error the caller closes the link.
func (r *Rejoin) Receive(link host.Link, body []byte) error {
	m, err := decode(body)
	if err != nil {
		return err
	}
	if s := r.sourceOn(link); s != nil {
		r.stats.FetchedBytes += int64(len(body))
		r.fetch.meter.add(len(body))
		err = r.fetch.receive(s, m)
	} else if c := r.fetcherOn(link); c != nil {
		err = r.serve(c, m)
	}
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
	for _, c := range r.fetchers {
		if c.offer != nil {
			c.offer.hold(nil)
		}
	}
	r.fetch, r.retired, r.fetchers = nil, nil, nil
}

// advance starts whatever the last event has made possible.
func (r *Rejoin) advance() {
	if f := r.fetch; f != nil {
		f.check()
	}
	if f := r.fetch; f != nil {
		f.ask()
	}
	r.build()
	for _, c := range r.fetchers {
		r.pump(c)
	}
	r.read()
}

// job runs work off the loop and then done on it, and keeps running set meanwhile.
func (r *Rejoin) job(running *bool, work func(context.Context), done func()) {
	*running = true
	r.host.Go(work, func() {
		*running = false
		done()
		r.advance()
	})
}

func (r *Rejoin) send(link host.Link, m message) {
	r.host.Send(link, host.Frame{Topic: host.TopicRejoin, Body: m.encode()})
}

// backOff doubles first for each earlier failure, up to limit, and adds up to
// half again at random so that a crowd does not come back together.
func (r *Rejoin) backOff(first, limit time.Duration, earlier int) time.Time {
	d := min(first<<min(earlier, 16), limit)
	return r.host.Now().Add(d + time.Duration(r.host.Rand().Int64N(int64(d/2))))
}
