package rounds

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// packing is what is left to do of a round.
type packing struct {
	// live is changes from memory. unscanned is how far the parts go, for each of the other writers that has more.
	live      []crdt.Span
	unscanned []clock.Dot
	// apart are the leaves' own writers. Each gets parts of its own, so that no leaf is sent back what it has written.
	apart map[clock.WriterID]bool

	busy   bool
	stepAt time.Time // when the next step may begin, or the last did
}

func (p *packing) isPacked() bool { return !p.busy && len(p.live)+len(p.unscanned) == 0 }

// prepare sorts a new round's writers by where their changes are to come from.
func (rs *Rounds) prepare(r *round, isShort bool) {
	r.apart = map[clock.WriterID]bool{}
	for _, f := range rs.feeds {
		r.apart[f.writer] = true
	}
	room := maxLiveBytes
	for _, w := range slices.Sorted(maps.Keys(r.from)) {
		after := clock.Dot{Writer: w, Seq: r.from[w]}
		var spans []crdt.Span
		if isShort && room > 0 {
			spans = rs.source.Recent(after, min(room, maxLiveWriterBytes))
		}
		if len(spans) == 0 || spans[len(spans)-1].To < r.held[w] {
			r.unscanned = append(r.unscanned, after)
			continue
		}
		rs.source.Leaving(lastOf(spans[len(spans)-1]))
		r.live = append(r.live, spans...)
		for i := range spans {
			room -= len(spans[i].Rows)
		}
	}
}

// pack starts the next steps. Rounds take turns at the scans, so that a long one holds up no other.
func (rs *Rounds) pack() {
	now := rs.host.Now()
	var next *round
	for _, r := range rs.rounds {
		switch {
		case r.busy || now.Before(r.stepAt):
		case len(r.live) > 0:
			if !rs.encoding {
				rs.step(r, &rs.encoding, r.live, nil)
			}
		case len(r.unscanned) > 0 && r.bytes-r.readBytes < leadBytes && (next == nil || r.stepAt.Before(next.stepAt)):
			next = r
		}
	}
	if next != nil && !rs.scanning {
		rs.stats.Scans++
		rs.step(next, &rs.scanning, nil, slices.Clone(next.unscanned))
	}
}

// step has a job make parts of some spans, or of those that a scan finds after some dots.
func (rs *Rounds) step(r *round, running *bool, spans []crdt.Span, after []clock.Dot) {
	*running, r.busy, r.stepAt = true, true, rs.host.Now()
	p := packer{keys: rs.source, epoch: r.epoch, apart: r.apart, runRowBytes: liveRunRowBytes}
	var err error
	rs.host.Go(func(ctx context.Context) {
		if after != nil {
			p.runRowBytes = runRowBytes
			spans, err = rs.source.Runs(ctx, after)
		}
		if err == nil {
			err = p.pack(ctx, spans)
		}
	}, func() {
		*running, r.busy = false, false
		// A scan that has crossed a swap may have changes that were made on the new epoch.
		if id, _, _ := rs.source.Epoch(); r.dropped || id != r.epoch {
			return
		}
		if err != nil || len(spans) == 0 {
			rs.log.Warn("cannot read changes for a leaf; will try again", "error", err)
			r.stepAt = rs.host.Now().Add(retryAfter)
			return
		}
		r.add(p.parts)
		r.live = nil
		rs.pack()
	})
}

func (r *round) add(parts []part) {
	reached := clock.Vector{}
	for _, p := range parts {
		r.bytes += len(p.body) + partOverheadBytes*len(p.ends)
		p.endsAt = r.bytes
		r.parts = append(r.parts, p)
		for _, end := range p.ends {
			reached.Raise(end)
		}
	}
	for i, d := range r.unscanned {
		r.unscanned[i].Seq = max(d.Seq, reached[d.Writer])
	}
	r.unscanned = slices.DeleteFunc(r.unscanned, func(d clock.Dot) bool { return d.Seq >= r.held[d.Writer] })
}
