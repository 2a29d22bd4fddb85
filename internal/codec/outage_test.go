package codec

import (
	"maps"
	"math/rand/v2"
	"slices"

	"tideline/internal/clock"
	"tideline/internal/codec/codectest"
	"tideline/internal/merge"
	"tideline/internal/workload"
)

const (
	importer    = clock.WriterID(0x9e3779b97f4a7c15)
	startMillis = 1_799_000_000_000
	cutOffDepot = 421
)

// outage makes the run of a depot that is cut off, with the real merge.
type outage struct {
	work  *workload.Workload
	docs  map[workload.Doc][]merge.Entry
	clock clock.Vector
	from  clock.Seq // the depot's last change before it was cut off
	next  int64     // the workload's next write
	rand  *rand.Rand
	state merge.State
}

// newOutage first lets all depots write for some seconds, so that there are
// other writers' values to replace.
func newOutage(name string, seconds int64) *outage {
	o := &outage{
		work: must(workload.New(workload.Spec{Name: name, Seed: 7, Depots: 600, Docs: workload.FullDocs, Rate: workload.FullRate})),
		docs: map[workload.Doc][]merge.Entry{}, clock: clock.Vector{importer: 600 * workload.FullDocs}, rand: rand.New(rand.NewPCG(7, 7)),
	}
	for ; o.next < seconds*workload.FullRate; o.next++ {
		for depot := range o.work.Depots {
			o.write(depot, o.work.Write(depot, o.next), 20*o.next)
		}
	}
	for doc, entries := range o.docs {
		o.docs[doc] = merge.Fold(entries, o.clock, nil)
	}
	o.from = o.clock[codectest.Writer(cutOffDepot)]
	return o
}

func (o *outage) write(depot int, w workload.Write, millis int64) {
	entries, ok := o.docs[w.Doc]
	if !ok && w.Op != workload.Create {
		birth := clock.Dot{Writer: importer, Seq: 1}
		entries = must(merge.Create([]byte(`{"moves":0,"slot":"B0002","status":"booked","weight":2}`), birth, startMillis))
	}
	op := map[workload.Op]merge.Op{workload.Patch: merge.Patch, workload.Increment: merge.Increment, workload.Create: merge.Put, workload.Delete: merge.Delete}[w.Op]
	writer := codectest.Writer(depot)
	by := merge.Author{Dot: clock.Dot{Writer: writer, Seq: o.clock[writer] + 1}, Epoch: 2, Time: startMillis + 1000 + millis}
	made := must(o.state.Resolve(entries, o.clock).Write(must(merge.ParseEdit(op, o.work.Body(w))), by))
	o.docs[w.Doc], o.clock[writer] = merge.Join(nil, entries, made), by.Seq
}

// live makes each write alone, a gap of so many milliseconds after the last was due.
func (o *outage) live(hours float64, gap func(*rand.Rand) float64) {
	due := float64(20 * o.next)
	for end := o.next + int64(hours*float64(o.work.WritesPerHour())); o.next < end; o.next++ {
		due += gap(o.rand)
		o.write(cutOffDepot, o.work.Write(cutOffDepot, o.next), int64(due+o.rand.ExpFloat64()))
	}
}

func steady(*rand.Rand) float64    { return 20 }
func poisson(r *rand.Rand) float64 { return 20 * r.ExpFloat64() }

// play is "bench depot play": eight lanes take turns to send batches of a hundred.
func (o *outage) play(hours int64, netEffect bool) {
	for millis := 20 * o.next; hours > 0; hours, millis = hours-1, millis+60_000 {
		from := o.next
		o.next += o.work.WritesPerHour()
		var writes []workload.Write
		for i := from; i < o.next; i++ {
			writes = append(writes, o.work.Write(cutOffDepot, i))
		}
		if netEffect {
			writes = o.work.NetEffect(cutOffDepot, from, o.next)
		}
		var lanes [8][]workload.Write
		for _, w := range writes {
			lanes[w.Doc.Number%8] = append(lanes[w.Doc.Number%8], w)
		}
		for turn, left := 0, len(writes); left > 0; turn++ {
			lane := &lanes[turn%8]
			n := min(100, len(*lane))
			for _, w := range (*lane)[:n] {
				o.write(cutOffDepot, w, millis)
			}
			*lane, left, millis = (*lane)[n:], left-n, millis+o.rand.Int64N(8)
		}
	}
}

func (o *outage) run() merge.Span {
	writer, byKey := codectest.Writer(cutOffDepot), map[string][]merge.Entry{}
	for doc, entries := range o.docs {
		byKey[o.work.Key(doc)] = entries
	}
	var rows []byte
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		for _, e := range merge.Prune(slices.Clone(byKey[key]), clock.Vector{}) {
			if e.Writer == writer && e.Seq > o.from {
				rows = merge.AppendRow(rows, key, &e)
			}
		}
	}
	return merge.Span{Writer: writer, From: o.from, To: o.clock[writer], Rows: string(rows)}
}

// floor is the workload's own measure of the run's net change.
func (o *outage) floor() int64 {
	return o.work.NetChange([]workload.Stretch{{Depot: cutOffDepot, From: int64(o.from), To: o.next}}).Stamped
}
