package codectest

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// Outage makes the run of a depot that is cut off, with the real merge.
type Outage struct {
	depot int
	work  *workload.Workload
	docs  map[workload.Doc][]crdt.Entry
	clock clock.Vector
	from  clock.Seq // the depot's last change before it was cut off
	next  int64     // the workload's next write
	rand  *rand.Rand
	state crdt.State
}

// NewOutage shares a full-sized workload among so many depots. It first lets them
// all write for some seconds, so that there are other writers' values to replace.
func NewOutage(name string, depots int, seconds int64) *Outage {
	spec := workload.Spec{Name: name, Seed: 7, Depots: depots, Docs: 600 * workload.FullDocs / depots, Rate: 600 * workload.FullRate / depots}
	o := &Outage{
		depot: 421 % depots, work: must(workload.New(spec)),
		docs: map[workload.Doc][]crdt.Entry{}, clock: clock.Vector{importer: 600 * workload.FullDocs}, rand: rand.New(rand.NewPCG(7, 7)),
	}
	for ; o.next < seconds*int64(spec.Rate); o.next++ {
		for depot := range o.work.Depots {
			o.write(depot, o.work.Write(depot, o.next), 20*o.next)
		}
	}
	for doc, entries := range o.docs {
		o.docs[doc] = o.state.Fold(nil, entries, &crdt.Folding{Cut: o.clock})
	}
	o.from = o.clock[Writer(o.depot)]
	return o
}

func (o *Outage) write(depot int, w workload.Write, millis int64) {
	entries, ok := o.docs[w.Doc]
	if !ok && w.Op != workload.Create {
		birth := clock.Dot{Writer: importer, Seq: 1}
		entries = must(crdt.Import([]byte(`{"moves":0,"slot":"B0002","status":"booked","weight":2}`), birth, startMs))
	}
	op := map[workload.Op]crdt.Op{workload.Patch: crdt.Patch, workload.Increment: crdt.Increment, workload.Create: crdt.Put, workload.Delete: crdt.Delete}[w.Op]
	writer := Writer(depot)
	by := crdt.Author{Dot: clock.Dot{Writer: writer, Seq: o.clock[writer] + 1}, Time: startMs + 1000 + millis}
	by.Holds = func(w clock.WriterID) clock.Seq { return o.clock[w] }
	made := must(crdt.NewChange(false).Edit("", o.state.Resolve(entries, crdt.Committed(o.clock)), must(crdt.ParseEdit(op, o.work.Body(w))), by))
	o.docs[w.Doc], o.clock[writer] = crdt.Join(nil, entries, made), by.Seq
}

// Live makes each write alone, a gap of so many milliseconds after the last was due.
func (o *Outage) Live(hours float64, gap func(*rand.Rand) float64) {
	due := float64(20 * o.next)
	for end := o.next + int64(hours*float64(o.work.WritesPerHour())); o.next < end; o.next++ {
		due += gap(o.rand)
		o.write(o.depot, o.work.Write(o.depot, o.next), int64(due+o.rand.ExpFloat64()))
	}
}

// Steady is a gap for [Outage.Live].
func Steady(*rand.Rand) float64 { return 20 }

// Poisson is another, of the same mean.
func Poisson(r *rand.Rand) float64 { return 20 * r.ExpFloat64() }

// Play is "bench depot play": eight lanes take turns to send batches of a hundred.
func (o *Outage) Play(hours int64, netEffect bool) {
	for millis := 20 * o.next; hours > 0; hours, millis = hours-1, millis+60_000 {
		from := o.next
		o.next += o.work.WritesPerHour()
		var writes []workload.Write
		for i := from; i < o.next; i++ {
			writes = append(writes, o.work.Write(o.depot, i))
		}
		if netEffect {
			writes = o.work.NetEffect(o.depot, from, o.next)
		}
		var lanes [8][]workload.Write
		for _, w := range writes {
			lanes[w.Doc.Number%8] = append(lanes[w.Doc.Number%8], w)
		}
		for turn, left := 0, len(writes); left > 0; turn++ {
			lane := &lanes[turn%8]
			n := min(100, len(*lane))
			for _, w := range (*lane)[:n] {
				o.write(o.depot, w, millis)
			}
			*lane, left, millis = (*lane)[n:], left-n, millis+o.rand.Int64N(8)
		}
	}
}

// Run is the net effect of what the depot wrote while it was cut off.
func (o *Outage) Run() crdt.Span {
	writer, byKey := Writer(o.depot), map[string][]crdt.Entry{}
	for doc, entries := range o.docs {
		byKey[o.work.Key(doc)] = entries
	}
	var rows []byte
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		for _, e := range crdt.Prune(slices.Clone(byKey[key])) {
			if e.Writer == writer && e.Seq > o.from {
				rows = crdt.AppendRow(rows, key, &e)
			}
		}
	}
	return crdt.Span{Writer: writer, From: o.from, To: o.clock[writer], Rows: string(rows)}
}

// Floor is the workload's own measure of the run's net change.
func (o *Outage) Floor() int64 {
	return o.work.NetChange([]workload.Stretch{{Depot: o.depot, From: int64(o.from), To: o.next}}).Stamped
}

// Before is the swarm's clock when the depot was cut off.
func (o *Outage) Before() clock.Vector {
	before := o.clock.Clone()
	before[Writer(o.depot)] = o.from
	return before
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
