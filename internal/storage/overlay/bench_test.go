package overlay

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sort"
	"strconv"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	benchWriters = 600
	spansPerCall = 300 // a hundredth of a second of the whole swarm
)

// workload makes the changes of 600 depots.
type workload struct {
	rng  *rand.Rand
	zipf []float64 // cumulative
	pick func(w *workload, depot int) (owner, doc int)
	seqs [benchWriters]clock.Seq
	time int64
}

// In freight a depot works on 500 of its own documents, and on another's one
// time in a hundred.
func freight() *workload {
	return newWorkload(500, func(w *workload, depot int) (int, int) {
		if w.rng.IntN(100) == 0 {
			depot = w.rng.IntN(benchWriters)
		}
		return depot, w.rank()
	})
}

// In scatter any depot writes any of three million documents.
func scatter() *workload {
	return newWorkload(3_000_000, func(w *workload, _ int) (int, int) {
		rank := w.rank()
		return rank % benchWriters, rank / benchWriters
	})
}

// In hot every depot writes the same document.
func hot() *workload { return newWorkload(1, func(*workload, int) (int, int) { return 0, 0 }) }

func newWorkload(docs int, pick func(*workload, int) (int, int)) *workload {
	w := &workload{rng: rand.New(rand.NewPCG(1, 2)), pick: pick, time: 1.8e12}
	sum := 0.0
	for i := range docs {
		sum += math.Pow(float64(i+1), -0.99)
		w.zipf = append(w.zipf, sum)
	}
	return w
}

func (w *workload) rank() int {
	return sort.SearchFloat64s(w.zipf, w.rng.Float64()*w.zipf[len(w.zipf)-1])
}

func benchKey(owner, doc int) string {
	return "depot-" + strconv.Itoa(1000 + owner)[1:] + "/container/" + strconv.Itoa(10000 + doc)[1:]
}

func benchWriter(depot int) clock.WriterID { return clock.WriterID(depot+1) * 0x9e3779b97f4a7c15 }

func (w *workload) key() string { return benchKey(w.pick(w, w.rng.IntN(benchWriters))) }

// spans returns single changes: 70% patch a field or two, and the rest increment.
func (w *workload) spans() []crdt.Span {
	spans := make([]crdt.Span, spansPerCall)
	w.time += 10
	var rows []byte
	for i := range spans {
		depot := w.rng.IntN(benchWriters)
		w.seqs[depot]++
		owner, doc := w.pick(w, depot)
		e := crdt.Entry{
			Incarnation: clock.Dot{Writer: 1, Seq: clock.Seq(owner*5000 + doc)},
			Writer:      benchWriter(depot), Seq: w.seqs[depot], Time: w.time,
			Kind: crdt.Shard, Path: "\x00moves", Tag: 1, Value: strconv.Itoa(w.rng.IntN(1000)),
		}
		key := benchKey(owner, doc)
		if w.rng.IntN(10) < 3 {
			rows = crdt.AppendRow(rows[:0], key, &e)
		} else {
			rows, e.Kind, e.Tag = rows[:0], crdt.Value, 0
			first := w.rng.IntN(3)
			for field := range 1 + w.rng.IntN(2) {
				e.Path = []crdt.Path{"\x00status", "\x00bay", "\x00weight"}[(first+field)%3]
				e.Value = strconv.Itoa(w.rng.IntN(1e6))
				rows = crdt.AppendRow(rows, key, &e)
			}
		}
		spans[i] = crdt.Span{Writer: e.Writer, From: e.Seq - 1, To: e.Seq, Rows: string(rows)}
	}
	return spans
}

// ingest applies changes as a store would, and times each kind of work.
func ingest(b *testing.B, w *workload, changes int) (o *Overlay, apply, flush, merging time.Duration) {
	fs, lock, err := vfs.OS(b.TempDir())
	must(b, err)
	o, _, err = Open(fs, "overlay", nil, Options{})
	must(b, err)
	b.Cleanup(func() { o.Close(); must(b, lock.Close()) })
	timed := func(total *time.Duration, f func() error) {
		start := time.Now()
		must(b, f())
		*total += time.Since(start)
	}
	for done := 0; done < changes; done += spansPerCall {
		spans := w.spans()
		timed(&apply, func() error { return o.Apply(spans) })
		if o.Full() {
			o.Freeze(uint64(done))
			timed(&flush, func() error { _, err := o.Flush(b.Context()); return err })
			timed(&merging, func() error { return o.Merge(b.Context()) })
		}
	}
	return o, apply, flush, merging
}

var workloads = []struct {
	name string
	make func() *workload
}{{"freight", freight}, {"scatter", scatter}, {"hot", hot}}

// An operation is a change. An hour is -benchtime 108000000x; use -cpu 1.
func BenchmarkIngest(b *testing.B) {
	for _, w := range workloads {
		b.Run(w.name, func(b *testing.B) {
			o, apply, flush, merging := ingest(b, w.make(), b.N)
			for unit, d := range map[string]time.Duration{"apply-ns/op": apply, "flush-ns/op": flush, "merge-ns/op": merging, "ns/op": apply + flush + merging} {
				b.ReportMetric(float64(d)/float64(b.N), unit)
			}
			runtime.GC()
			var mem runtime.MemStats
			runtime.ReadMemStats(&mem)
			stats := o.Stats()
			b.ReportMetric(float64(mem.HeapAlloc)/1e6, "heap-MB")
			b.ReportMetric(float64(stats.DiskBytes)/1e6, "disk-MB")
			b.ReportMetric(float64(stats.Entries), "entries")
			b.ReportMetric(float64(stats.Tables), "tables")
		})
	}
}

// The overlay holds ten minutes of changes.
func BenchmarkRead(b *testing.B) {
	for _, c := range workloads {
		b.Run(c.name, func(b *testing.B) {
			w := c.make()
			o, _, _, _ := ingest(b, w, 18_000_000)
			v := o.View()
			defer v.Close()
			now, everyone, recent := v.Clock(), clock.Vector{}, clock.Vector{}
			for writer, seq := range now {
				everyone[writer], recent[writer] = 0, seq-50
			}
			run := func(name string, f func() error) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						must(b, f())
					}
				})
			}
			runs := func(after clock.Vector) func() error {
				return func() error { _, err := v.Runs(b.Context(), inWriterOrder(after)); return err }
			}
			run("Get", func() error { _, err := v.Get(w.key()); return err })
			run("GetAbsent", func() error { _, err := v.Get(fmt.Sprint(w.key(), "x")); return err })
			run("RunsOfEverything", runs(everyone))
			run("RunsOfOneWriter", runs(clock.Vector{benchWriter(7): 0}))
			run("RunsOfLastSecond", runs(recent))
			run("Upto", func() error {
				docs, err := v.Upto(b.Context(), recent)
				if err == nil {
					for _, docErr := range docs {
						err = errors.Join(err, docErr)
					}
				}
				return err
			})
			run("Advance", func() error { o.Advance(recent); return nil })
		})
	}
}
