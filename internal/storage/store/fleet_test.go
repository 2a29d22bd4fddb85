package store_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// fleet makes up the changes of depots that book berths as in the contend workload, and see one another's at once.
type fleet struct {
	crdt.Outlook
	state   crdt.State
	tb      testing.TB
	dice    *rand.Rand
	bays    int
	holds   int // bookings at a time
	perSec  int64
	beganMs int64
	steps   int64
	last    []clock.Dot // by depot
	held    []fleetBooking
	// berths has the entries of each key's last booking, which is all that the next one names.
	berths map[string][]crdt.Entry
	taken  map[string]bool
}

type fleetBooking struct {
	depot int
	keys  []string
}

func newFleet(tb testing.TB, seed uint64, depots, bays int, beganMs, perSec int64) *fleet {
	f := &fleet{Outlook: crdt.Committed{}, tb: tb, dice: rand.New(rand.NewPCG(seed, 0)), bays: bays, perSec: perSec, beganMs: beganMs, berths: map[string][]crdt.Entry{}, taken: map[string]bool{}}
	f.holds = bays * workload.BerthsPerBay / 9
	for range depots {
		f.last = append(f.last, clock.Dot{Writer: clock.WriterID(f.dice.Uint64())})
	}
	return f
}

func (*fleet) Covers(clock.Dot) bool          { return true }
func (*fleet) Verdict(clock.Dot) crdt.Verdict { return crdt.Stands }

func (f *fleet) nowMs() int64 { return f.beganMs + f.steps*1000/f.perSec }

// book returns so many transactions, with a span for each.
func (f *fleet) book(txns int) (spans []crdt.Span) {
	for len(spans) < txns {
		if f.steps++; len(f.held) < f.holds {
			if b := f.wish(); len(b.keys) > 0 {
				f.held = append(f.held, b)
				spans = append(spans, f.write(b, crdt.Put, fmt.Sprintf(`{"booking":%d,"berths":[1,2]}`, f.steps)))
			}
			continue
		}
		oldest := f.held[0]
		if f.held = f.held[1:]; f.dice.IntN(4) == 0 {
			f.held = append(f.held, oldest)
			spans = append(spans, f.write(oldest, crdt.Patch, fmt.Sprintf(`{"renewed":%d}`, f.nowMs())))
		} else {
			spans = append(spans, f.write(oldest, crdt.Delete, ""))
		}
	}
	return spans
}

// runsOf makes one run of each writer's spans.
func runsOf(spans []crdt.Span) (runs []crdt.Span) {
	type row struct {
		key string
		crdt.Entry
	}
	byWriter := map[clock.WriterID][]crdt.Span{}
	for _, span := range spans {
		byWriter[span.Writer] = append(byWriter[span.Writer], span)
	}
	for _, w := range slices.Sorted(maps.Keys(byWriter)) {
		var rows []*row
		own := byWriter[w]
		for _, span := range own {
			for r := wire.NewReader(span.Rows); r.Len() > 0; {
				next := new(row)
				next.key, rows = crdt.ReadRow(r, &next.Entry), append(rows, next)
			}
		}
		bySlot := func(a, b *row) int { return cmp.Or(cmp.Compare(a.key, b.key), crdt.CompareSlot(&a.Entry, &b.Entry)) }
		slices.SortFunc(rows, func(a, b *row) int { return cmp.Or(bySlot(a, b), cmp.Compare(b.Seq, a.Seq)) })
		rows = slices.CompactFunc(rows, func(a, b *row) bool { return bySlot(a, b) == 0 })
		var encoded []byte
		for _, r := range rows {
			encoded = crdt.AppendRow(encoded, r.key, &r.Entry)
		}
		runs = append(runs, crdt.Span{Writer: w, From: own[0].From, To: own[len(own)-1].To, Rows: string(encoded)})
	}
	return runs
}

func (f *fleet) wish() fleetBooking {
	b, u := fleetBooking{depot: f.dice.IntN(len(f.last))}, f.dice.Float64()
	for _, berth := range f.dice.Perm(workload.BerthsPerBay)[:1+f.dice.IntN(2)*(1+f.dice.IntN(4))] {
		if key := workload.BerthKey(int(u*u*float64(f.bays)), berth); !f.taken[key] {
			b.keys = append(b.keys, key)
		}
	}
	return b
}

func (f *fleet) write(b fleetBooking, op crdt.Op, body string) crdt.Span {
	resolve := func(key string) *crdt.State { return f.state.Resolve(f.berths[key], f) }
	get := func(key string) ([]crdt.Entry, error) { return f.berths[key], nil }
	span, docs := claimAll(f.tb, b.keys, op, body, 0, crdt.Author{Dot: f.last[b.depot], Time: f.nowMs()}, f, resolve, get)
	f.last[b.depot] = span.Last()
	for _, key := range b.keys {
		if f.taken[key] = op != crdt.Delete; op == crdt.Put {
			delete(f.berths, key)
		}
	}
	for _, doc := range docs {
		if len(b.keys) == 1 || slices.Contains(b.keys, doc.Key) { // a lone claim may be extended
			f.berths[doc.Key] = crdt.Join(nil, f.berths[doc.Key], doc.Entries)
		}
	}
	return span
}
