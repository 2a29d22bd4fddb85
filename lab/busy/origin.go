package busy

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
)

// An origin is where some of the fleet's changes enter a [Swarm]. It takes none of the other writers'.
type origin struct {
	standIn
	// made brings each second's changes ahead of time. Pending are those that have come, and are not yet due.
	made    chan []crdt.Span
	pending []crdt.Span
	dueAt   func(clock.Seq) time.Time
}

func (r *swarmRun) newOrigin(number int, nodeAddr string) (*origin, error) {
	o := &origin{made: make(chan []crdt.Span, r.Warm+r.Measured+1), dueAt: r.dueAt}
	o.tape, o.keys, o.clock, o.cut = r.tape, r.keys, r.tape.Cut.Clone(), r.tape.Cut.Clone()
	for i, w := range r.fleet.ids {
		if r.entryOf(i) != number {
			o.cut[w] = math.MaxInt32
		}
	}
	return o, o.start(r.Bench, number, nodeAddr, o)
}

// Tick implements [host.Handler].
func (o *origin) Tick() {
	for len(o.made) > 0 {
		o.pending = append(o.pending, <-o.made...)
	}
	due, now := 0, time.Now()
	for due < len(o.pending) && !o.dueAt(o.pending[due].To).After(now) {
		due++
	}
	_ = o.relay.TakeAsStreamed(o.pending[:due]) // it passes on only the errors of Apply
	clear(o.pending[:due])
	o.pending = o.pending[due:]
	o.standIn.Tick()
}

// Apply implements [relay.Store].
func (o *origin) Apply(spans []crdt.Span) error {
	for _, span := range spans {
		o.clock.Raise(span.Last())
	}
	return nil
}

// Runs implements [relay.Store]. Its tail is long enough to have them all.
func (o *origin) Runs(ctx context.Context, after []clock.Dot) (runs []crdt.Span, _ error) {
	for _, d := range after {
		spans, err := loop.Await(ctx, o.loop.Do, nil, func(done func([]crdt.Span, error)) { done(o.relay.Recent(d, math.MaxInt), nil) })
		if err != nil {
			return nil, err
		}
		if len(spans) > 0 {
			runs = append(runs, netEffect(spans))
		}
	}
	return runs, nil
}

func netEffect(spans []crdt.Span) crdt.Span {
	docs := map[string][]crdt.Entry{}
	for _, span := range spans {
		for rows := wire.NewReader(span.Rows); rows.Len() > 0; {
			var e crdt.Entry
			key := crdt.ReadRow(rows, &e)
			docs[key] = append(docs[key], e)
		}
	}
	return crdt.Span{Writer: spans[0].Writer, From: spans[0].From, To: spans[len(spans)-1].To, Rows: rowsOf(docs)}
}

// rowsOf joins the entries of each slot, and puts them in order.
func rowsOf(docs map[string][]crdt.Entry) string {
	var rows []byte
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		for _, e := range crdt.Squash(docs[key]) {
			rows = crdt.AppendRow(rows, key, &e)
		}
	}
	return string(rows)
}
