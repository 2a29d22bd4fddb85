//go:build unix

package store_test

import (
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/codectest"
)

// backlog is what a node must take in when many depots return.
type backlog struct {
	before []crdt.Span // empty ones, which bring a store to where the runs begin
	packed []string
	keys   []string // some that the runs change
	rows   int
}

// newBacklog passes one depot's run off as that of so many, as making each would take seconds.
func newBacklog(b *testing.B, o *codectest.Outage, depots int) (k backlog) {
	for _, d := range o.Before().Dots() {
		k.before = append(k.before, crdt.Span{Writer: d.Writer, To: d.Seq})
	}
	model := o.Run()
	for i := range depots {
		run := model
		run.Writer += clock.WriterID(1 + i)
		run.Rows = strings.NewReplacer(
			string(wire.AppendUint64(nil, uint64(model.Writer))), string(wire.AppendUint64(nil, uint64(run.Writer))),
			"/lot-", fmt.Sprintf("/%03d-", i), // runs seldom share a key
		).Replace(model.Rows)
		packed, err := codec.Pack(run)
		if err != nil {
			b.Fatal(err)
		}
		k.before, k.packed = append(k.before, crdt.Span{Writer: run.Writer, To: run.From}), append(k.packed, string(packed))
		for r := wire.NewReader(run.Rows); r.Len() > 0; k.rows++ {
			if key := crdt.ReadRow(r, new(crdt.Entry)); k.rows%101 == 0 {
				k.keys = append(k.keys, strings.Clone(key))
			}
		}
	}
	return k
}

// BenchmarkBacklog takes in packed runs as a replica does, on a real disk. Times
// are the processor's, for each row: until the last run shows, with the checkpoints
// that fell due; and then until all is in merged tables, or else to start again.
// Give it one core: taskset -c 0 go test -bench Backlog -benchtime 1x.
func BenchmarkBacklog(b *testing.B) {
	for _, c := range []struct {
		workload     string
		depots, runs int
		pass         func(*codectest.Outage)
	}{
		{"freight", 600, 200, func(o *codectest.Outage) { o.Play(3, true) }},
		{"freight", 60, 20, func(o *codectest.Outage) { o.Play(3, true) }},
		{"scatter", 600, 40, func(o *codectest.Outage) { o.Live(0.2, codectest.Steady) }},
		{"large", 600, 200, func(o *codectest.Outage) { o.Live(0.1, codectest.Steady) }},
		{"churn", 600, 100, func(o *codectest.Outage) { o.Live(0.1, codectest.Steady) }},
	} {
		b.Run(fmt.Sprint(c.workload, "/", c.runs), func(b *testing.B) {
			o := codectest.NewOutage(c.workload, c.depots, 10)
			c.pass(o)
			k := newBacklog(b, o, c.runs)
			b.Run("settle", func(b *testing.B) { k.measure(b, false) })
			b.Run("restart", func(b *testing.B) { k.measure(b, true) })
		})
	}
}

func (k *backlog) measure(b *testing.B, restart bool) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	var showing, reading, after time.Duration
	var memory int64
	for b.Loop() {
		disk, lock, err := vfs.OS(b.TempDir())
		check(err)
		cfg := plainConfig(disk, founder.Writer)
		_, err = store.Init(b.Context(), cfg, epoch.Hash{1}, func(func(crdt.Doc, error) bool) {}, founder)
		check(err)
		cfg.Writer++
		s, err := store.Open(b.Context(), cfg)
		check(err)
		check(s.Apply(k.before))
		runtime.GC()

		showing += processorTime(func() {
			for _, packed := range k.packed {
				check(takeIn(s, packed))
				memory = max(memory, s.Health().Overlay.MemBytes)
				if s.CheckpointDue() {
					check(s.Checkpoint(b.Context()))
				}
			}
		})
		v, err := s.View()
		check(err)
		reading += processorTime(func() {
			for i := range k.keys {
				_, err := v.Overlay.Get(k.keys[i*7919%len(k.keys)])
				check(err)
			}
		})
		v.Close()
		after += processorTime(func() {
			if restart {
				check(s.Close())
				cfg.Writer++
				s, err = store.Open(b.Context(), cfg)
				check(err)
			} else {
				check(s.Checkpoint(b.Context()))
				check(s.Merge(b.Context()))
			}
		})
		check(s.Close())
		check(lock.Close())
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(k.rows), "rows")
	b.ReportMetric(float64(showing)/float64(b.N*k.rows), "shown-ns/row")
	b.ReportMetric(float64(after)/float64(b.N*k.rows), "then-ns/row")
	b.ReportMetric(float64(reading)/float64(b.N*len(k.keys)), "ns/read")
	b.ReportMetric(float64(memory>>20), "MiB")
}

func takeIn(s *store.Store, packed string) error {
	run, err := codec.Unpack(packed, codec.MaxRunBytes)
	if err != nil {
		return err
	}
	return s.Apply([]crdt.Span{run})
}

func processorTime(f func()) time.Duration {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before) // it cannot fail
	f()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}
