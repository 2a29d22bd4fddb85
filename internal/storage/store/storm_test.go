//go:build unix

package store_test

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// storm is the contend workload, when a third of 600 depots return that were each alone.
type storm struct {
	// The others made final, which an epoch holds, and then tail. They go on to make later.
	final, tail, later []crdt.Span
	runs               []crdt.Span // older than all of those
}

func newStorm(tb testing.TB, bays, tail, writesEach int) (s storm) {
	const leftMs, hourMs = 1.7e12, 3.6e6
	stayed := newFleet(tb, 1, 400, bays, leftMs+3*hourMs, 2000)
	s.final, s.tail, s.later = stayed.book(tail/8), stayed.book(tail), stayed.book(tail/8)
	for n := range uint64(200) {
		alone := newFleet(tb, 2+n, 1, bays, leftMs, 5)
		alone.holds = max(2, alone.holds/600)
		s.runs = append(s.runs, runsOf(alone.book(writesEach))...)
	}
	return s
}

func (d *booker) stream(spans []crdt.Span) {
	for frame := range slices.Chunk(spans, 8) {
		d.check(d.Apply(frame))
		d.tidy()
	}
}

func (d *booker) ingest(packed []string, atOnce int) {
	for some := range slices.Chunk(packed, atOnce) {
		taken, err := d.Ingest(d.b.Context(), some, 0)
		if d.check(err); len(taken) < len(some) {
			d.b.Fatalf("it took %d runs of %d", len(taken), len(some))
		}
	}
}

// onItsEpoch returns a store that lacks the tail.
func (s storm) onItsEpoch(tb testing.TB) *booker { return s.onItsEpochAt(tb, time.UnixMilli(1.8e12)) }

func (s storm) onItsEpochAt(tb testing.TB, now time.Time) *booker {
	d := newBooker(tb, 1, &now)
	d.stream(s.final)
	d.compact()
	return d
}

func TestOldClaimsThatComeRunByRunDoNotEachReplayTheTail(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 300, 10_000, 35)
	d := s.onItsEpoch(t)
	defer d.Close()
	d.stream(s.tail)
	claims, plays := d.Undecided(), d.Plays()
	d.ingest(packAll(t, s.runs), 1)
	if claims, plays = d.Undecided()-claims, d.Plays()-plays; claims < 5000 || plays < claims || plays > 3*claims {
		t.Errorf("%d claims took %d plays", claims, plays)
	}
}

func TestTheRunsOfManyTablesShowTogetherAndOutlastARestart(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 100, 3000, 1)
	live, byRuns := s.onItsEpoch(t), s.onItsEpoch(t)
	live.stream(s.tail)
	runs := packAll(t, runsOf(s.tail))
	byRuns.ingest(runs, len(runs))
	for range 2 {
		if got, want := byRuns.digest(), live.digest(); got != want || byRuns.Undecided() != live.Undecided() {
			t.Errorf("%d runs gave %d claims and the digest %v; want %d and %v", len(runs), byRuns.Undecided(), got, live.Undecided(), want)
		}
		byRuns.restart()
	}
	live.check(errors.Join(live.Close(), byRuns.Close()))
}

// Live changes wait for as long as the runs that are taken together are judged.
func TestManyClaimsAreTakenAtOnceOnlyIfTheyWaitForOneAnother(t *testing.T) {
	t.Parallel()
	s := newStorm(t, 300, 24_000, 120)
	d := s.onItsEpoch(t)
	defer d.Close()
	tail, late := packAll(t, runsOf(s.tail)), packAll(t, s.runs)
	d.ingest(tail[:50], 50)
	d.ingest(tail[50:], len(tail))
	taken, err := d.Ingest(t.Context(), late, 0)
	if d.check(err); len(taken) == 0 || len(taken) == len(late) {
		t.Errorf("it took %d of %d runs of depots that were alone", len(taken), len(late))
	}
}

func (d *booker) digest() crdt.Digest {
	v, err := d.View()
	d.check(err)
	defer v.Close()
	digest, err := v.Digest(d.b.Context())
	d.check(err)
	return digest
}

// BenchmarkStormOfClaims has the full size. A depot that stayed had the tail live, and one that returned gets it as runs.
// Give it one core, and -benchtime 1x. The last case takes three minutes.
func BenchmarkStormOfClaims(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(6 << 30)) // its disk and its input are in memory too
	for _, c := range []struct {
		depot              string
		writesEach, atOnce int
	}{{"stayed", 45, 1}, {"returned", 45, 1}, {"stayed", 700, 1}, {"stayed", 700, 32}, {"stayed", 6000, 1}} {
		b.Run(fmt.Sprintf("%s/writes=%d/runs=%d", c.depot, c.writesEach, c.atOnce), func(b *testing.B) {
			for b.Loop() {
				s := newStorm(b, 6000, 190_000, c.writesEach)
				d, tail, packed := s.onItsEpoch(b), packAll(b, runsOf(s.tail)), packAll(b, s.runs)
				perClaim(b, "tail", len(s.tail), func() {
					if c.depot == "stayed" {
						d.stream(s.tail)
					} else {
						d.ingest(tail[:16], 16) // the rest come meanwhile
						d.ingest(tail[16:], len(tail))
					}
				})
				claims, plays := d.Undecided(), d.Plays()
				b.ReportMetric(labelled(b, "storm", func() { d.ingest(packed, c.atOnce) }).Seconds(), "storm-s")
				claims, plays = d.Undecided()-claims, d.Plays()-plays
				b.ReportMetric(float64(claims), "claims")
				b.ReportMetric(float64(plays)/float64(claims), "plays/claim")
				perClaim(b, "later", len(s.later), func() { d.stream(s.later) })
				d.check(d.Close())
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func packAll(tb testing.TB, runs []crdt.Span) (packed []string) {
	for _, run := range runs {
		one, err := codec.Pack(run)
		if err != nil {
			tb.Fatal(err)
		}
		packed = append(packed, string(one))
	}
	return packed
}
