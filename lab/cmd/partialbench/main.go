// Partialbench measures partial leaves, each with a hundredth of the keys. It plays an aged swarm of 600 writers into real stores,
// and then starts real nodes on those, behind the benchmark's imitation links. It needs Linux and root. See docs/partial-leaves.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/rig"
	"github.com/tidewater-freight/tideline/lab/workload"
)

var (
	binary        = flag.String("binary", "bin/tideline", "the tideline `executable`")
	scratch       = flag.String("scratch", "", "a `folder` for the stores (default the temporary one)")
	played        = flag.String("played", "", "use and keep this `folder` instead, and if it has been played into, go straight to the real nodes")
	scale         = flag.Float64("scale", 1, "the share of 3 million documents, and of 30,000 writes a second")
	age           = flag.Int("age", 6, "the swarm's age, in hours")
	leaves        = flag.Int("leaves", 500, "how many real leaves to run")
	seconds       = flag.Int("seconds", 60, "how long each stretch of writes lasts")
	upstreamCores = flag.String("upstream-cores", "0,1", "the upstream's, as taskset takes them")
	depotCores    = flag.String("depot-cores", "3-4,5-6,7-8", "a comma-separated `list` of ranges; a depot that takes writes runs on each")
	leafCores     = flag.String("leaf-cores", "2", "a comma-separated `list`; each leaf gets one of them")
	logs          = flag.Bool("logs", false, "show the nodes' logs")
)

const seed = 1

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	dir, err := os.MkdirTemp(*scratch, "partialbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	stores := cmp.Or(*played, dir)
	if _, err := os.Stat(filepath.Join(stores, rig.PartialFolder)); err != nil {
		r, err := rig.New(ctx, rig.Config{Workload: "freight", Seed: seed, Scale: *scale, AgeHours: *age, Moment: 0.5, Dir: stores, Progress: os.Stderr})
		if err != nil {
			return err
		}
		if err := r.RunPartial(os.Stdout); err != nil {
			return err
		}
	}
	f := &fleet{dir: dir}
	f.ctx, f.halt = context.WithCancelCause(ctx)
	defer f.close()
	f.open(stores)
	for _, step := range []func(){f.comeBack, f.serveMany} {
		if f.ctx.Err() == nil {
			step()
		}
	}
	return context.Cause(f.ctx)
}

// comeBack times the return of the leaf that has missed three epochs.
func (f *fleet) comeBack() {
	ship := f.leaves[0]
	ship.port.Change(func(c *link.Conditions) { c.Down = false })
	began := time.Now()
	f.await(ship, func(s api.Status) bool { return s.Leaf.Upstream != "" })
	linked := time.Since(began)
	f.await(ship, isCurrent)
	received, _ := ship.port.Traffic()
	f.report("three epochs behind, on leo: linked in %.2f s, current in %.2f s, for %.2f MB\n", linked.Seconds(), time.Since(began).Seconds(), float64(received)/1e6)
}

func isCurrent(s api.Status) bool { return s.State == api.StateCurrent }

// serveMany compares the upstream's work with one leaf and with many, and then makes an epoch.
func (f *fleet) serveMany() {
	aWhile := func() {
		select {
		case <-time.After(time.Duration(*seconds) * time.Second):
		case <-f.ctx.Done():
		}
	}
	f.readAll()
	f.underLoad(aWhile)
	began := time.Now()
	for len(f.leaves) < *leaves && f.ctx.Err() == nil {
		f.addLeaf(f.upstream.port, "")
	}
	for _, l := range f.leaves {
		f.await(l, isCurrent)
	}
	f.report("%d new leaves are all current after %.0f s\n", len(f.leaves)-1, time.Since(began).Seconds())
	var memory, disk int64
	f.underLoad(aWhile)
	f.underLoad(func() {
		epoch, err := f.upstream.Compact(f.ctx)
		f.check(err)
		began := time.Now()
		for _, l := range f.leaves {
			f.await(l, func(s api.Status) bool {
				disk = max(disk, l.diskBytes())
				return isCurrent(s) && s.Epoch.Number >= epoch.Number
			})
		}
		f.report("the last leaf is current %.1f s after an epoch. Meanwhile:\n", time.Since(began).Seconds())
	})
	for _, l := range f.leaves {
		memory = max(memory, l.peakBytes())
	}
	f.report("peaks: %d MiB of memory and %d MB of disk at any leaf, and %d MiB at the upstream\n", memory>>20, disk/1e6, f.upstream.peakBytes()>>20)
}

// readAll fills the first leaf's caches.
func (f *fleet) readAll() {
	for depot := 0; depot < rig.Depots; depot += 100 {
		for number := 0; number < f.work.Docs && f.ctx.Err() == nil; number++ {
			_, _, err := f.leaves[0].Get(f.ctx, f.work.Key(workload.Doc{Depot: int32(depot), Number: int32(number)}))
			if api.CodeOf(err) != api.CodeNotFound { // the workload deletes a few
				f.check(err)
			}
		}
	}
}

// underLoad has the depots take the writes of all 600, until wait returns, and reports on that time.
func (f *fleet) underLoad(wait func()) {
	ctx, stop := context.WithCancel(f.ctx)
	var writers errgroup.Group
	began, used, written := time.Now(), f.upstream.processorTime(), f.written.Load()
	received, sent := f.leaves[0].port.Traffic()
	pace := rate.NewLimiter(rate.Limit(f.work.Rate), 1)
	leavesUsed := f.leavesProcessorTime()
	for _, d := range slices.Repeat(f.depots, 4) {
		writers.Go(func() error { return f.write(ctx, d, pace, &f.written) })
	}
	wait()
	elapsed, busy, rounds := time.Since(began).Seconds(), f.upstream.processorTime()-used, f.written.Load()-written
	nowReceived, nowSent := f.leaves[0].port.Traffic()
	leavesBusy := f.leavesProcessorTime() - leavesUsed
	var ages []float64
	for _, l := range f.leaves {
		f.await(l, func(s api.Status) bool { ages = append(ages, s.Leaf.AgeSeconds); return true })
	}
	stop()
	if f.check(writers.Wait()); len(ages) == 0 {
		return
	}
	slices.Sort(ages)
	month := 30 * 24 * 3600 / elapsed / 1e9
	f.report("%4d leaves, %.0f writes/s: upstream %.2f cores, leaves %.2f; views %.1f s old, at most %.1f; a month on leo %.2f GB down, %.2f up\n", len(f.leaves),
		float64(rounds*rig.Depots)/elapsed, busy.Seconds()/elapsed, leavesBusy.Seconds()/elapsed, ages[len(ages)/2], ages[len(ages)-1], month*float64(nowReceived-received), month*float64(nowSent-sent))
}

// write sends batches that have one write of each depot's, and counts them.
func (f *fleet) write(ctx context.Context, depot *node, pace *rate.Limiter, rounds *atomic.Int64) error {
	for pace.Wait(ctx) == nil {
		index := rounds.Add(1) + int64(*age+4)*f.work.WritesPerHour()
		var edits []api.Edit
		for depot := range rig.Depots {
			w := f.work.Write(depot, index)
			edits = append(edits, api.Edit{Op: api.Op(w.Op), Key: f.work.Key(w.Doc), Doc: f.work.Body(w)})
		}
		if _, err := depot.Batch(ctx, edits); err != nil && ctx.Err() == nil && !errors.Is(err, context.Canceled) {
			return err
		}
	}
	return nil
}
