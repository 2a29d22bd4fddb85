//go:build unix

package store_test

import (
	"context"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

// labelled returns the processor time of one phase, and labels it in a profile.
func labelled(b *testing.B, phase string, f func()) (took time.Duration) {
	pprof.Do(b.Context(), pprof.Labels("phase", phase), func(context.Context) { took = processorTime(f) })
	return took
}

func perClaim(b *testing.B, phase string, claims int, f func()) {
	b.ReportMetric(float64(labelled(b, phase, f).Microseconds())/float64(claims), phase+"-µs/claim")
}

// BenchmarkClaimsOf600Depots has the contend workload at its full size, for one epoch that its claims end early.
// Give it one core: taskset -c 0 go test -bench ClaimsOf600 -benchtime 1x.
func BenchmarkClaimsOf600Depots(b *testing.B) {
	const claims, bays, perSec, perFrame = 200_000, 6000, 3000, 8
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30)) // as a node does
	for b.Loop() {
		f := newFleet(b, 1, 600, bays, 1.7e12, perSec)
		earlier, spans := f.book(claims/10), f.book(claims)
		now := time.UnixMilli(f.nowMs())
		stayer, returner := newBooker(b, 1, &now), newBooker(b, 2, &now)
		for _, d := range []*booker{stayer, returner} {
			d.check(d.Apply(earlier))
			d.compact()
		}
		perClaim(b, "live", claims, func() {
			for frame := range slices.Chunk(spans, perFrame) {
				stayer.check(stayer.Apply(frame))
				stayer.tidy()
			}
		})
		perClaim(b, "review", claims, func() {
			v, err := stayer.RawView()
			stayer.check(err)
			defer v.Close()
			_, err = v.SparesRenewals(b.Context(), epoch.Plan{Cut: v.Snapshot.Manifest().Cut, Time: now.UnixMilli()})
			stayer.check(err)
		})
		perClaim(b, "restart", claims, stayer.restart)

		var packed []string
		bytes := 0
		for _, run := range runsOf(spans) {
			one, err := codec.Pack(run)
			stayer.check(err)
			packed, bytes = append(packed, string(one)), bytes+len(one)
		}
		b.ReportMetric(float64(bytes)/claims, "bytes/claim")
		perClaim(b, "runs", claims, func() {
			for some := range slices.Chunk(packed, 50) {
				_, err := returner.Ingest(b.Context(), some, 0)
				returner.check(err)
			}
		})
		if got, want := returner.Undecided(), stayer.Undecided(); got != want {
			b.Fatalf("the runs brought %d claims of %d", got, want)
		}
		perClaim(b, "fold", claims, stayer.compact)
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkShardOfClaims folds one shard in 64, of the claims that 200 depots have made while they were cut off together for three hours.
func BenchmarkShardOfClaims(b *testing.B) {
	const claims, bays, beganMs = 7_800_000 / 64, 6000 / 64, 1.7e12
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30))
	for b.Loop() {
		away, shards := newFleet(b, 1, 200, bays, beganMs, 1000/64), bundle.Shards{"c"}
		runs := runsOf(away.book(claims))
		stayed, now := newFleet(b, 2, 400, bays, away.nowMs(), 2000/64), time.UnixMilli(away.nowMs())
		folder := newBooker(b, 1, &now)
		folder.check(folder.Apply(stayed.book(3000)))
		folder.compact()
		folder.check(folder.Apply(stayed.book(3000)))
		_, m := folder.Epoch()
		plan, bytes := epoch.Plan{Cut: folder.Clock(), Voters: m.Voters}, 0
		for _, run := range runs {
			sealed, err := bundle.Seal(b.Context(), []crdt.Span{run}, shards, 0)
			folder.check(err)
			folder.check(folder.Slices().Keep(sealed.Slices...))
			plan.Cut[run.Writer], plan.Dropping, bytes = run.To, append(plan.Dropping, clock.Dot{Writer: run.Writer}), bytes+len(sealed.Slices[0])
		}
		b.ReportMetric(float64(bytes)/claims, "bytes/claim")
		d := &depot{Store: folder.Store}
		perClaim(b, "fold", claims, func() { d.join(b, plan, shards, []*depot{d, d}) })
	}
	b.ReportMetric(0, "ns/op")
}
