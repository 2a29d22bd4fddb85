//go:build unix

package store_test

import (
	"fmt"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// BenchmarkRacingClaims has the contend workload at its full size, with races, and holds that last for a day or for ever.
// One depot gets the tail live, and then the claims of a region that was away. Another gets the tail as runs.
// It logs the epoch that the first folds, which no change to the judge may alter. Give it one core, and -benchtime 1x.
func BenchmarkRacingClaims(b *testing.B) {
	const bays, leftMs, hourMs, final, claims, late = 6000, 1.7e12, 3.6e6, 25_000, 200_000, 300_000
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2500 << 20)) // its disk and its input are in memory too
	for _, ttlMs := range []int64{24 * hourMs, 0} {
		b.Run(fmt.Sprint("ttl=", time.Duration(ttlMs)*time.Millisecond), func(b *testing.B) {
			all := newRacers(b, 1, 400, bays, leftMs+3*hourMs, ttlMs).race(final + claims)
			s := storm{final: all[:final], tail: all[final:], runs: runsOf(newRacers(b, 2, 200, bays, leftMs, ttlMs).race(late))}
			tail, region, now := packAll(b, runsOf(s.tail)), packAll(b, s.runs), time.UnixMilli(leftMs+4*hourMs)
			for b.Loop() {
				stayed, returned := s.onItsEpochAt(b, now), s.onItsEpochAt(b, now)
				perClaim(b, "runs", claims, func() { returned.ingestAll(tail) })
				perClaim(b, "fold", claims, returned.compact)
				returned.check(returned.Close())

				perClaim(b, "live", claims, func() { stayed.stream(s.tail) })
				perClaim(b, "restart", claims, stayed.restart)
				perClaim(b, "late", late, func() { b.ReportMetric(stayed.ingestAll(region).Seconds(), "longest-step-s") })
				stayed.compact()
				id, _ := stayed.Epoch()
				b.Log("epoch", id)
				stayed.check(stayed.Close())
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

// ingestAll takes as many runs at a time as the store will. Live changes wait for no longer than the time that it returns.
func (d *booker) ingestAll(packed []string) (longest time.Duration) {
	for packed = slices.Clone(packed); len(packed) > 0; {
		var taken []int
		var err error
		longest = max(longest, processorTime(func() { taken, err = d.Ingest(d.b.Context(), packed, 0) }))
		if d.check(err); len(taken) == 0 {
			d.b.Fatal("it took no run")
		}
		for _, i := range slices.Backward(taken) {
			packed = slices.Delete(packed, i, i+1)
		}
	}
	return longest
}

// BenchmarkDeletingABusyLock deletes, with no condition, a lock that has been taken and released 100,000 times, and takes it again.
// It reports the longest that a claim on another key waits meanwhile. Give it two cores, and -benchtime 1x.
func BenchmarkDeletingABusyLock(b *testing.B) {
	const rounds, depots, key = 100_000, 600, "lock"
	for b.Loop() {
		f := newFleet(b, 1, depots, 1, 1.7e12, 60)
		var spans []crdt.Span
		for range rounds {
			hold := fleetBooking{f.dice.IntN(depots), []string{key}}
			f.steps += 2
			spans = append(spans, f.write(hold, crdt.Put, `{}`), f.write(hold, crdt.Delete, ""))
		}
		d := newBooker(b, 1, new(time.UnixMilli(f.nowMs()+1000)))
		d.stream(spans)
		write := func(e api.Edit) {
			if _, err := d.Write([]api.Edit{e}, ""); err != nil {
				b.Error(err)
			}
		}
		write(putIfFree(key, `{}`))
		var deleter sync.WaitGroup
		done, longest := make(chan struct{}), time.Duration(0)
		deleter.Go(func() {
			defer close(done)
			write(plainEdit(api.Delete, key, ""))
			write(putIfFree(key, `{}`))
		})
		for n, more := 0, true; more; n++ {
			began := time.Now()
			write(putIfFree(fmt.Sprint("other/", n), `{}`))
			longest = max(longest, time.Since(began))
			select {
			case <-done:
				more = false
			case <-time.After(time.Millisecond):
			}
		}
		deleter.Wait()
		b.ReportMetric(float64(longest.Microseconds())/1000, "longest-wait-ms")
		d.check(d.Close())
	}
	b.ReportMetric(0, "ns/op")
}
