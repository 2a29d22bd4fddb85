package relay

import (
	"context"
	"errors"
	"maps"
	"time"

	"tideline/internal/clock"
	"tideline/internal/codec"
)

// scanRetry is the pause after a scan that failed or left a fetch unserved.
const scanRetry = time.Second

// scanner reads runs from the store, one scan at a time.
type scanner struct {
	wanted  bool // a fetch needs what the tail does not have
	running bool
	stale   bool // the store was repaired under the running scan
	notTill time.Time
	held    clock.Vector // of its writers, when the last scan began
}

// scanned is a run on its way from a scan to the loop.
type scanned struct {
	writer clock.WriterID
	run    run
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
	var (
		runs []scanned
		err  error
	)
	store, budget := r.store, r.cfg.RunBytes/2
	r.scan.held = clock.Vector{}
	for w := range after {
		r.scan.held[w] = r.byWriter[w].have
	}
	r.host.Go(func(ctx context.Context) {
		runs, err = readRuns(ctx, store, after, needed, budget)
	}, func() {
		r.finishScan(runs, err)
	})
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
			at, waits := r.hole(s.tie(p))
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

// hole returns how far a neighbour can be served from memory, and whether it has
// a fetch that stands there now.
func (r *Relay) hole(t *tie) (at clock.Seq, waits bool) {
	s, start := t.stream, t.has
	if t.feed != feedNothing {
		start = t.cursor
	}
	start = max(start, r.cut[s.writer])
	at, hadRun := start, t.feed == feedLive || t.feed == feedFetch && t.hadRun
	if t.run.serves(at) {
		at, hadRun = t.run.to, !t.run.short
	}
	for u := s.runAfter(at); u != nil && !r.fromTail(s, at, hadRun); u = s.runAfter(at) {
		at, hadRun = u.to, !u.short
	}
	if r.fromTail(s, at, hadRun) {
		return s.have, false
	}
	return at, t.feed == feedFetch && at == start
}

var errNoRun = errors.New("the store holds less than its clock said")

// readRuns runs off the loop. It packs the needed writers' runs, and others
// while they fit the budget. It owns both maps.
func readRuns(ctx context.Context, store Store, after clock.Vector, needed map[clock.WriterID]bool, budget int) ([]scanned, error) {
	var runs []scanned
	for served := false; !served; {
		spans, err := store.Runs(ctx, after)
		if err != nil {
			return runs, err
		}
		asked := len(after)
		for _, span := range spans {
			if _, ok := after[span.Writer]; !ok || span.To <= span.From || budget <= 0 && !needed[span.Writer] {
				continue
			}
			packed, err := codec.Pack(span)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return runs, err
			}
			runs = append(runs, scanned{span.Writer, run{from: span.From, to: span.To, packed: packed}})
			budget, served = budget-len(packed), served || needed[span.Writer]
			delete(after, span.Writer)
		}
		// If guesses used up the store's memory, try once more without them.
		if maps.DeleteFunc(after, func(w clock.WriterID, _ clock.Seq) bool { return !needed[w] }); !served && len(after) == asked {
			return runs, errNoRun
		}
	}
	return runs, nil
}

func (r *Relay) finishScan(runs []scanned, err error) {
	stale := r.scan.stale
	r.scan.running, r.scan.stale = false, false
	if err != nil {
		r.scan.notTill = r.host.Now().Add(scanRetry)
		// A swap during the scan may have put all that was asked for into the cut.
		if !errors.Is(err, errNoRun) {
			r.cfg.Log.Warn("cannot read changes for a neighbour; will try again", "error", err)
		}
	}
	if stale {
		return
	}
	for _, found := range runs {
		u := &found.run
		u.stream = r.stream(found.writer)
		// What waits to be shown comes a few changes at a time; the tail does that better.
		u.short = u.to < r.scan.held[found.writer] && u.to-u.from > r.cfg.SmallGap
		r.tail.addRun(u)
		// Those who waited hold on to it, so the next run cannot push it out unsent.
		for _, t := range u.stream.ties {
			if t.feed == feedFetch && t.run == nil && u.serves(t.cursor) {
				t.run = u
			}
		}
	}
}
