//go:build unix

package store_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// The claims benchmark has a twentieth of the contend workload's keys.
const benchBays = 300

// booker is a depot that books berths and releases them, as in the contend workload.
type booker struct {
	*store.Store
	b      testing.TB
	writer clock.WriterID
	dice   *rand.Rand
	held   []booking
	cfg    store.Config

	scanning, writing time.Duration
}

type booking struct {
	bay int
	doc string
}

func (d *booker) check(err error) {
	if err != nil {
		d.b.Fatal(err)
	}
}

func newBooker(b testing.TB, n uint64, now *time.Time) *booker {
	return bookerOn(b, memfs.New(n), n, now)
}

// bookerOn founds a swarm on a disk that is empty.
func bookerOn(b testing.TB, disk vfs.FS, n uint64, now *time.Time) *booker {
	d := &booker{b: b, writer: clock.WriterID(n * 0x9e3779b97f4a7c15), dice: rand.New(rand.NewPCG(n, 0))}
	cfg := plainConfig(disk, founder.Writer)
	cfg.Wall = func() time.Time { return *now }
	names, err := disk.List(".")
	if len(names) <= 1 { // the folder's lock
		_, err = store.Init(b.Context(), cfg, epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, founder)
	}
	d.check(err)
	cfg.Writer = d.writer
	d.cfg = cfg
	d.Store, err = store.Open(b.Context(), cfg)
	d.check(err)
	return d
}

// step reads a bay, and then books some of its berths or releases the oldest booking.
func (d *booker) step() {
	u := d.dice.Float64()
	next := booking{int(u * u * benchBays), fmt.Sprintf(`{"berths":[1,2],"booking":%d}`, d.dice.Uint32())}
	releases := len(d.held) > benchBays/2
	if releases {
		next, d.held = d.held[0], d.held[1:]
	}
	began := time.Now()
	v, err := d.View()
	d.check(err)
	page, err := v.Scan(d.b.Context(), api.Query{Prefix: workload.BayPrefix(next.bay), Limit: 100})
	d.check(err)
	v.Close()
	d.scanning += time.Since(began)

	var edits []api.Edit
	taken := map[string]bool{}
	for _, doc := range page.Docs {
		taken[doc.Key] = true
		if releases && string(doc.Doc) == next.doc {
			edits = append(edits, api.Edit{Op: api.Delete, Key: doc.Key, IfMatch: api.Matching(doc.Version)})
		}
	}
	if !releases {
		for _, berth := range d.dice.Perm(workload.BerthsPerBay)[:1+d.dice.IntN(2)*(1+d.dice.IntN(4))] {
			if key := workload.BerthKey(next.bay, berth); !taken[key] {
				edits = append(edits, api.Edit{Op: api.Put, Key: key, Doc: []byte(next.doc), IfAbsent: true})
			}
		}
		d.held = append(d.held, next)
	}
	if len(edits) > 0 {
		began = time.Now()
		_, err = d.Write(edits, "")
		d.check(err)
		d.writing += time.Since(began)
	}
	d.tidy()
}

func (d *booker) tidy() {
	if d.CheckpointDue() {
		d.check(d.Checkpoint(d.b.Context()))
	}
}

// backlog packs all of the depot's changes.
func (d *booker) backlog() (packed []string) {
	for at := (clock.Dot{Writer: d.writer}); at.Seq < d.Seq(d.writer); {
		runs, err := d.Runs(d.b.Context(), []clock.Dot{at})
		d.check(err)
		run, err := codec.Pack(runs[0])
		d.check(err)
		packed, at.Seq = append(packed, string(run)), runs[0].To
	}
	return packed
}

func (d *booker) compact() {
	defer d.Pin()()
	d.swapTo(d.fold(d.Clock(), 0))
}

func (d *booker) fold(cut clock.Vector, timeMs int64) epoch.ID {
	parent, m := d.Epoch()
	id, err := d.Fold(d.b.Context(), parent, epoch.Plan{Cut: cut, Time: timeMs, Voters: m.Voters})
	d.check(err)
	return id
}

func (d *booker) swapTo(id epoch.ID) {
	snap, err := d.Shelf().Open(id)
	d.check(err)
	d.check(d.Adopt(snap))
	d.Swap(snap)
	d.Rejudge()
}

// restart returns once the store can answer.
func (d *booker) restart() {
	d.check(d.Close())
	d.writer++
	d.cfg.Writer = d.writer
	var err error
	d.Store, err = store.Open(d.b.Context(), d.cfg)
	d.check(err)
	v, err := d.View()
	d.check(err)
	v.Close()
}

// settle leaves the overlay in one table.
func (d *booker) settle() {
	d.check(d.Checkpoint(d.b.Context()))
	d.check(d.Merge(d.b.Context()))
}

// BenchmarkClaims follows a depot that competes for keys with another. Then five more return,
// which have booked the same keys while they were cut off, and nearly all of their claims
// fall. A profile has a label for each phase.
// Give it one core: taskset -c 0 go test -bench Claims -benchtime 1x.
func BenchmarkClaims(b *testing.B) {
	const away, awaySteps, liveSteps = 5, 20_000, 10_000
	now := time.UnixMilli(1.7e12)
	phase := func(name string, f func()) (took time.Duration) {
		pprof.Do(b.Context(), pprof.Labels("phase", name), func(context.Context) { took = processorTime(f) })
		return took
	}
	for b.Loop() {
		var backlogs []string
		var claims int
		for n := range uint64(away) {
			d := newBooker(b, 10+n, &now)
			for range awaySteps {
				now = now.Add(time.Millisecond)
				d.step()
			}
			now = now.Add(-awaySteps * time.Millisecond)
			backlogs, claims = append(backlogs, d.backlog()...), claims+d.Undecided()
			d.check(d.Close())
		}

		now = now.Add(time.Hour)
		here, rival := newBooker(b, 1, &now), newBooker(b, 2, &now)
		compete := func(name string, steps int) {
			here.scanning, here.writing = 0, 0
			phase(name, func() {
				for i := 1; i <= steps; i++ {
					now = now.Add(time.Millisecond)
					here.step()
					rival.step()
					if i%5 == 0 {
						here.check(here.Apply(rival.TakeOwn()))
						here.check(rival.Apply(here.TakeOwn()))
					}
				}
			})
			b.ReportMetric(float64(here.scanning.Microseconds())/float64(steps), name+"-µs/scan")
			b.ReportMetric(float64(here.writing.Microseconds())/float64(steps), name+"-µs/write")
		}
		compete("before", liveSteps/2)
		for _, d := range []*booker{rival, here} {
			took := phase("backlog", func() {
				for _, packed := range backlogs {
					d.check(takeIn(d.Store, packed))
					d.tidy()
				}
			})
			b.ReportMetric(float64(took.Microseconds())/float64(claims), "backlog-µs/claim")
		}
		b.ReportMetric(float64(phase("settle", here.settle).Microseconds())/float64(claims), "settle-µs/claim")
		b.ReportMetric(float64(phase("restart", here.restart).Microseconds())/float64(here.Undecided()), "restart-µs/claim")
		rival.settle()
		compete("returned", liveSteps/10)
		claims = here.Undecided()
		rival.compact()
		b.ReportMetric(float64(phase("folding", here.compact).Microseconds())/float64(claims), "fold-µs/claim")
		here.settle()
		rival.settle()
		compete("folded", liveSteps/10)
		b.ReportMetric(float64(phase("refold", here.compact).Milliseconds()), "next-fold-ms")
		b.ReportMetric(float64(claims), "claims")
	}
	b.ReportMetric(0, "ns/op")
}
