// Package rounds makes the updates of leaves that have every key, and applies them.
//
// An update costs its upstream up to seconds of the processor, which is too much to spend again for each leaf. So it is made of *rounds*,
// which leaves share. A round is the net effect of all changes from one clock to the clock of the moment at which it began.
// Nothing is packed ahead, and there are no fixed sizes. Leaves of one pace fall due together, and one round is packed for all whose clocks are
// alike. They then have the same clock. Any other leaf takes the rounds at hand that suit it, and has one packed for the rest.
//
//	feed.go   one leaf's way through the rounds
//	pack.go   making a round, a step at a time
//	part.go   its bytes
//	sink.go   the leaf's end
//
// A leaf is fed only while it is on its upstream's epoch. It fetches each new one as any node does. See journal 270.
package rounds

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	// A round is kept for roundLife after it was last read, or for resumeWithin if a leaf's link has failed since it began on it. All are kept within maxHeldBytes.
	roundLife, resumeWithin, maxHeldBytes = time.Minute, 7 * 24 * time.Hour, 96 << 20
	// leadBytes is how far packing runs ahead of the fastest reader.
	leadBytes = 4 << 20
	// Up to liveFor, a round has the changes one by one, from memory. Few have overwritten each other, and it needs no scan.
	liveFor = 3 * time.Second
	// Those may come to maxLiveBytes of rows, and to maxLiveWriterBytes for each writer.
	maxLiveBytes, maxLiveWriterBytes = 48 << 20, 1 << 20
	// A span goes in a batch with others, of about batchRowBytes, unless it has runRowBytes; or if it is from memory, liveRunRowBytes.
	runRowBytes, liveRunRowBytes, batchRowBytes = 2 << 10, 32 << 10, 2 << 20
	// A round at hand must bring one part in leastShare of what a leaf lacks, since many small rounds cost more than one large.
	leastShare = 4
	// retryAfter follows a step that has failed.
	retryAfter = time.Second
)

// Source is the upstream's store. Its methods are called on the loop, unless they take a context.
type Source interface {
	// Epoch returns the node's epoch and its cut. It reports false while no changes may leave the node.
	Epoch() (id epoch.ID, cut clock.Vector, serves bool)
	Clock() clock.Vector
	// Recent returns the changes that follow a dot, as far as memory has them. It stops once their rows pass maxBytes.
	Recent(after clock.Dot, maxBytes int) []crdt.Span
	// Leaving is called before those are sent.
	Leaving(last clock.Dot)
	// Runs returns the net effect of the changes that follow each dot. It may leave out the last writers, and end a run early.
	Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error)
	Keys
}

// Keys lends an epoch's keys, if the node is on it.
type Keys interface {
	UseKeys(ctx context.Context, id epoch.ID, use func(codec.Keys)) error
}

// Rounds is those of one upstream.
type Rounds struct {
	host   host.Host
	source Source
	log    *slog.Logger
	feeds  []*Feed
	rounds []*round // oldest first
	now    *holding // nil until it is needed in a tick
	// One job may pack from memory, and one from a scan.
	encoding, scanning bool
	stats              Stats
}

// Stats counts from the node's start.
type Stats struct {
	// Packed counts rounds, and Taken the times that a leaf has begun on one.
	Packed, Taken, Scans uint64
}

// holding is what the node held at a time, or just after.
type holding struct {
	at          time.Time
	epoch       epoch.ID
	serves      bool
	cut, beyond clock.Vector
}

// round brings a leaf on its epoch to all that the node held at a time.
type round struct {
	epoch epoch.ID
	at    time.Time
	// held is the node's clock then, beyond the cut. From is where the round begins, for the writers that it moves.
	held, from clock.Vector
	parts      []part
	bytes      int
	// readAt is when a leaf last took a part, and readBytes how far the fastest has come.
	readAt    time.Time
	readBytes int
	dropped   bool
	life      time.Duration
	packing
}

// New returns an upstream's rounds, of which there are none yet.
func New(h host.Host, s Source, log *slog.Logger) *Rounds {
	return &Rounds{host: h, source: s, log: log}
}

// Stats returns the present figures.
func (rs *Rounds) Stats() Stats { return rs.stats }

func (rs *Rounds) holding() *holding {
	if rs.now == nil {
		rs.now = &holding{at: rs.host.Now()}
		rs.now.epoch, rs.now.cut, rs.now.serves = rs.source.Epoch()
		rs.now.beyond = rs.source.Clock().Beyond(rs.now.cut)
	}
	return rs.now
}

// Tick must follow that of the leaves' server.
func (rs *Rounds) Tick() {
	if len(rs.feeds)+len(rs.rounds) > 0 {
		rs.plan()
		rs.evict()
		rs.pack()
	}
	rs.now = nil
}

// plan begins rounds for the leaves that have found none, starting with the one that lacks most.
func (rs *Rounds) plan() {
	var waiting []*Feed
	lacks := map[*Feed]clock.Seq{}
	for _, f := range rs.feeds {
		if f.waiting {
			waiting, lacks[f] = append(waiting, f), f.lacking()
		}
	}
	slices.SortStableFunc(waiting, func(a, b *Feed) int { return cmp.Compare(lacks[b], lacks[a]) })
	for _, f := range waiting {
		if f.waiting = false; f.isFed() && lacks[f] > 0 && !f.find() {
			f.take(rs.begin(f))
		}
	}
}

// begin makes a round that has just what a leaf lacks, and as much of that leaf's own changes as others lack.
func (rs *Rounds) begin(f *Feed) *round {
	now := rs.holding()
	r := &round{epoch: now.epoch, at: now.at, readAt: now.at, life: roundLife, held: now.beyond, from: clock.Vector{}}
	for w, seq := range now.beyond {
		from := f.seq(w)
		if w == f.writer {
			from = rs.leastOfOthers(f)
		}
		if from < seq {
			r.from[w] = from
		}
	}
	rs.prepare(r, now.at.Sub(f.fedAt) <= liveFor)
	rs.rounds = append(rs.rounds, r)
	rs.stats.Packed++
	return r
}

// leastOfOthers is how much of a leaf's own writer is held by those that had its last round too.
func (rs *Rounds) leastOfOthers(of *Feed) clock.Seq {
	least := of.seq(of.writer)
	for _, f := range rs.feeds {
		if f.waiting && f.isFed() && f.fedAt.Equal(of.fedAt) {
			least = min(least, f.seq(of.writer))
		}
	}
	return least
}

func (rs *Rounds) evict() {
	id, _, _ := rs.source.Epoch()
	now, bytes := rs.host.Now(), 0
	for _, f := range rs.feeds {
		if f.round != nil {
			f.round.readAt = now
		}
	}
	for _, r := range slices.Backward(rs.rounds) {
		// A round that is too large by itself goes only once it has been read, or its leaf would never get further.
		isSurplus := bytes+r.bytes > maxHeldBytes && r.readBytes > 0 && (bytes > 0 || r.readBytes == r.bytes)
		if r.dropped = r.epoch != id || now.Sub(r.readAt) > r.life || isSurplus; r.dropped {
			r.parts, r.live = nil, nil
		} else {
			bytes += r.bytes
		}
	}
	rs.rounds = slices.DeleteFunc(rs.rounds, func(r *round) bool { return r.dropped })
}

// Forget drops every round. It is for a node whose store has lost changes.
func (rs *Rounds) Forget() {
	for _, r := range rs.rounds {
		r.dropped = true
	}
	rs.rounds = nil
}
