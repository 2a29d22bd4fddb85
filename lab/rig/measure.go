package rig

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// A Figure is what one phase cost.
type Figure struct {
	Phase
	Count
	Processor      time.Duration
	AllocatedBytes uint64
}

// Measure plays a phase. Its work has one processor, as on a depot, and the label "phase" in a profile.
func (r *Rig) Measure(p Phase) (Figure, error) {
	figure := Figure{Phase: p}
	var err error
	figure.Count, err = r.play(p, p.store, func(work func() error) (err error) {
		runtime.GC()
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		time0, bytes0 := Used()
		pprof.Do(r.ctx, pprof.Labels("phase", p.Name), func(context.Context) { err = work() })
		time1, bytes1 := Used()
		figure.Processor, figure.AllocatedBytes = time1-time0, bytes1-bytes0
		return err
	})
	return figure, err
}

// play runs a phase on a store. A scratch one is first copied from the phase's own.
func (r *Rig) play(p Phase, store string, m meter) (c Count, err error) {
	defer func() {
		if err = errors.Join(err, r.closeAll(), os.RemoveAll(r.path(scratch))); err != nil {
			err = fmt.Errorf("%s: %w", p.Name, err)
		}
	}()
	if store == scratch {
		from := p.store
		if from == scratch {
			from = returned
		}
		if err := r.clone(from, scratch); err != nil {
			return c, err
		}
	}
	n, err := r.open(store, clock.WriterID(xxh3.HashString(p.Name)))
	if err != nil {
		return c, err
	}
	if c, err = p.play(n, m); err != nil {
		return c, err
	}
	return c, n.Checkpoint(r.ctx)
}

// Used is what this process has taken so far.
func Used() (processor time.Duration, allocatedBytes uint64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), memory.TotalAlloc
}

// A Result is the figures of a whole run.
type Result struct {
	Config
	Spec    workload.Spec
	Figures []Figure
}

// Report returns the Result as text. Its last line sums it up for scripts.
func (r *Result) Report() string {
	var out strings.Builder
	fmt.Fprintf(&out, "%s, seed %d: %d writers, %d documents, %d writes a second\n", r.Workload, r.Seed, Depots, Depots*r.Spec.Docs, Depots*r.Spec.Rate)
	fmt.Fprintf(&out, "%d hours old; a third away for %d hours; healed %.0f minutes into an epoch\n\n", r.AgeHours, awayHours, 60*r.Moment)
	w := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "phase\twork\tprocessor, s\tns each\tallocated each\tsent, MB\tsent each")
	byName := map[string]Figure{}
	var returning time.Duration
	for _, f := range r.Figures {
		byName[f.Name] = f
		if f.Returning {
			returning += f.Processor
		}
		fmt.Fprintf(w, "%s\t%d × %s\t%.2f\t%.0f\t%.0f", f.Name, f.Units, f.Unit, f.Processor.Seconds(), f.each(int64(f.Processor)), f.each(int64(f.AllocatedBytes)))
		if f.Bytes == 0 {
			fmt.Fprintln(w, "\t\t")
		} else {
			fmt.Fprintf(w, "\t%.2f\t%.2f\n", float64(f.Bytes)/1e6, f.each(int64(f.Bytes)))
		}
	}
	_ = w.Flush() // a Builder never fails
	ns := func(name string) float64 { return byName[name].each(int64(byName[name].Processor)) }
	fmt.Fprintf(&out, "\ndifference_mb=%.2f run_row_ns=%.0f return_cpu_s=%.2f fold_s=%.2f live_change_us=%.2f claim_us=%.1f\n",
		float64(byName["make-differences"].Bytes)/1e6, ns("take-in-runs"), returning.Seconds(), byName["fold"].Processor.Seconds(), ns("receive-live")/1000, ns("judge-claims")/1000)
	return out.String()
}

func (f Figure) each(total int64) float64 { return float64(total) / float64(max(1, f.Units)) }
