package relay

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// scanRetry is the pause after a scan that failed or left every fetch unserved.
const scanRetry = time.Second

// scanner reads runs from the store, one scan at a time.
type scanner struct {
	wanted  bool // a fetch needs what the tail does not have
	running bool
	stale   bool // the store was repaired under the running scan
	notTill time.Time
}

// startScan reads what the open fetches lack. A scan costs the same for one
// writer as for all, and fetches come a few at a time; so it also reads what
// those neighbours' clocks show that they will be asking for.
func (r *Relay) startScan(now time.Time) {
	if !r.scan.wanted || r.scan.running || now.Before(r.scan.notTill) {
		return
	}
	r.scan.wanted = false
	after, needed := r.holes()
	if len(needed) == 0 {
		return
	}
	r.scan.running = true
	r.stats.Scans++
	order, held := r.scanOrder(after, needed), clock.Vector{}
	for w := range after {
		held[w] = r.byWriter[w].have
	}
	var (
		spans  []crdt.Span
		packed map[clock.WriterID][]byte
		err    error
	)
	store := r.store
	r.host.Go(func(ctx context.Context) {
		spans, err = store.Runs(ctx, order)
		packed = packFirst(spans, needed)
	}, func() {
		r.finishScan(spans, packed, held, needed, err)
	})
}

// scanOrder puts the needed writers first, in case the store has room for only some.
// The guesses are shuffled: depots that were cut off together all hold the same
// backlog, and should each read a different part.
func (r *Relay) scanOrder(after clock.Vector, needed map[clock.WriterID]bool) []clock.Dot {
	var needs, guesses []clock.Dot
	for _, s := range r.streams {
		if at, ok := after[s.writer]; needed[s.writer] {
			needs = append(needs, clock.Dot{Writer: s.writer, Seq: at})
		} else if ok {
			guesses = append(guesses, clock.Dot{Writer: s.writer, Seq: at})
		}
	}
	for _, dots := range [][]clock.Dot{needs, guesses} {
		r.host.Rand().Shuffle(len(dots), func(i, j int) { dots[i], dots[j] = dots[j], dots[i] })
	}
	return append(needs, guesses...)
}

// holes returns, for each writer, the point from which to read, and the writers
// that are being waited for. That is the earliest point at which a fetch waits,
// or else the earliest that one is expected to reach. A guess must not displace
// a need, since a run may end before it gets that far.
func (r *Relay) holes() (after clock.Vector, needed map[clock.WriterID]bool) {
	after, needed = clock.Vector{}, map[clock.WriterID]bool{}
	for _, p := range r.peers {
		if len(p.fetches) == 0 || !r.inStep(p) {
			continue
		}
		for _, s := range r.streams {
			t := s.tie(p)
			at, next := r.hole(t)
			waits := next && t.feed == feedFetch
			if at >= s.have || needed[s.writer] && !waits {
				continue
			}
			if earlier, ok := after[s.writer]; !ok || at < earlier || waits && !needed[s.writer] {
				after[s.writer] = at
			}
			if waits {
				needed[s.writer] = true
			}
		}
	}
	return after, needed
}

// unread reports whether the next that a neighbour lacks of a stream is only in the store.
func (r *Relay) unread(t *tie) bool {
	at, next := r.hole(t)
	return next && at < t.stream.have
}

// hole returns how far a neighbour can be served from memory, and whether it stands there now.
func (r *Relay) hole(t *tie) (at clock.Seq, next bool) {
	s, start := t.stream, t.has
	if t.feed != feedNothing {
		start = t.cursor
	}
	start = max(start, r.cut[s.writer])
	at, hadRun := start, t.feed == feedLive || t.feed == feedFetch && t.hadRun
	if t.run.serves(at) {
		at, hadRun = t.run.to, !t.run.short
	}
	for u := r.nextRun(s, at, hadRun); u != nil && !r.fromTail(s, at, hadRun); u = r.nextRun(s, at, hadRun) {
		at, hadRun = u.to, !u.short
	}
	if r.fromTail(s, at, hadRun) {
		return s.have, false
	}
	return at, at == start
}

// finishScan keeps the runs. The store held that much of each writer when it began.
func (r *Relay) finishScan(spans []crdt.Span, packed map[clock.WriterID][]byte, held clock.Vector, needed map[clock.WriterID]bool, err error) {
	stale, now := r.scan.stale, r.host.Now()
	r.scan.running, r.scan.stale = false, false
	if err != nil {
		r.cfg.Log.Warn("cannot read changes for a neighbour; will try again", "error", err)
		spans = nil
	}
	// A swap during the scan may have put all that was asked for into the cut.
	if !slices.ContainsFunc(spans, func(span crdt.Span) bool { return needed[span.Writer] }) {
		r.scan.notTill = now.Add(scanRetry)
	}
	if stale {
		return
	}
	for _, span := range slices.Backward(spans) { // so that guesses are dropped first
		u := &run{stream: r.stream(span.Writer), from: span.From, to: span.To, rows: span.Rows}
		if u.packed = packed[span.Writer]; u.packed != nil {
			u.rows = ""
			r.stats.RunsPacked++
		}
		// What waits to be shown comes a few changes at a time; the tail does that better.
		u.short = u.to < held[span.Writer] && u.to-u.from > r.cfg.SmallGap
		r.tail.addRun(u)
		for _, t := range u.stream.ties {
			// Those who waited hold on to it, so the next run cannot push it out unsent.
			if t.feed == feedFetch && t.run == nil && u.serves(t.cursor) {
				t.run = u
			}
			if t.toldUnread && r.inStep(t.peer) {
				t.mention()
			}
		}
	}
}
