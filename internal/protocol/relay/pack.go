package relay

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Packing a run costs more than reading it, and most of a scan's guesses will reach
// the neighbours from elsewhere. So a run is packed only once a fetch waits for it.

// packBytes is about the most that one job packs, so that the first run need not wait for the last.
const packBytes = 1 << 20

// packFirst ends a scan's job by packing the first of the runs that it was begun for.
// A backlog in small pieces would otherwise pay for two jobs a piece, and might never end.
func packFirst(spans []crdt.Span, needed map[clock.WriterID]bool) map[clock.WriterID][]byte {
	packed, bytes := map[clock.WriterID][]byte{}, 0
	for _, span := range spans {
		if needed[span.Writer] && bytes < packBytes {
			packed[span.Writer], bytes = mustEncode(codec.Pack(span)), bytes+len(span.Rows)
		}
	}
	return packed
}

// startPacking packs the runs that fetches are waiting for, one job at a time.
func (r *Relay) startPacking() {
	if r.packing {
		return
	}
	runs := r.nextToPack()
	if len(runs) == 0 {
		return
	}
	r.packing = true
	spans, packed := make([]crdt.Span, len(runs)), make([][]byte, len(runs))
	for i, u := range runs {
		spans[i] = crdt.Span{Writer: u.stream.writer, From: u.from, To: u.to, Rows: u.rows}
	}
	r.host.Go(func(context.Context) {
		for i, span := range spans {
			packed[i] = mustEncode(codec.Pack(span))
		}
	}, func() {
		r.packing = false
		r.stats.RunsPacked += uint64(len(runs))
		for i, u := range runs {
			r.tail.pack(u, packed[i])
		}
	})
}

// nextToPack takes each neighbour's oldest fetch before anyone's second.
func (r *Relay) nextToPack() (runs []*run) {
	chosen, bytes := map[*run]bool{}, 0
	for i, more := 0, true; more; i++ {
		more = false
		for _, p := range r.peers {
			if i >= len(p.fetches) {
				continue
			}
			more = true
			if u := p.fetches[i].run; u != nil && u.packed == nil && !chosen[u] && bytes < packBytes {
				runs, chosen[u], bytes = append(runs, u), true, bytes+len(u.rows)
			}
		}
	}
	return runs
}
