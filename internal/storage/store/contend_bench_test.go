//go:build unix

package store_test

import (
	"cmp"
	"encoding/gob"
	"errors"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

var contendDir = flag.String("contend", "", "a `folder` in which BenchmarkContend keeps its input, which takes longer to make than to play")

// contendTape is the contend workload at its full size, from an epoch that has three others behind it.
type contendTape struct {
	// Tail ends the epoch early, and Ballot follows while the next is agreed. Both are in the order in which they were made.
	Tail, Ballot []crdt.Span
	// TailRuns is the tail, packed. LateRuns has what 200 depots bring back that were each alone.
	TailRuns, LateRuns []string
	NowMs              int64
}

const contendBays, contendDepots, contendPerSec, dayMs = 6000, 600, 3000, 24 * 3.6e6

// recordContend leaves that epoch in a data folder.
func recordContend(b *testing.B, data string) (t contendTape) {
	f := newRacers(b, 1, contendDepots, contendBays, 1.7e12, dayMs)
	d := bookerIn(b, data, new(time.UnixMilli(1.7e12)))
	for range 3 {
		d.stream(f.raceOn(70_000))
		d.swapTo(d.fold(d.Clock(), f.nowMs))
		f.adopt(d)
	}
	d.settle()
	d.check(d.Close())
	t.Tail = f.raceOn(200_000)
	var late []crdt.Span
	for n := range uint64(200) {
		late = append(late, newRacers(b, 2+n, 1, contendBays, f.nowMs-10_000, dayMs).race(40)...)
	}
	t.Ballot = f.raceOn(100_000)
	t.TailRuns, t.LateRuns, t.NowMs = packAll(b, runsOf(t.Tail)), packAll(b, runsOf(late)), f.nowMs
	return t
}

func loadContend(b *testing.B) (t contendTape, data string) {
	dir := cmp.Or(*contendDir, b.TempDir())
	tape, data := filepath.Join(dir, "tape"), filepath.Join(dir, "data")
	file, err := os.Open(tape)
	if errors.Is(err, fs.ErrNotExist) {
		t = recordContend(b, data)
		if file, err = os.Create(tape); err == nil {
			err = gob.NewEncoder(file).Encode(t)
		}
	} else if err == nil {
		err = gob.NewDecoder(file).Decode(&t)
	}
	if err = cmp.Or(err, file.Close()); err != nil {
		b.Fatal(err)
	}
	return t, data
}

func bookerIn(tb testing.TB, data string, now *time.Time) *booker {
	disk, lock, err := vfs.OS(data)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = lock.Close() })
	return bookerOn(tb, disk, 1, now)
}

// asHeard puts spans in the order in which one node hears of them. Most writers' take up to a second, and one in ten up to ten.
func asHeard(spans []crdt.Span, perSec int) []crdt.Span {
	order, lags, dice := make([][2]int, len(spans)), map[clock.WriterID]int{}, rand.New(rand.NewPCG(1, 0))
	for i, span := range spans {
		if lags[span.Writer] == 0 {
			lags[span.Writer] = 1 + dice.IntN(perSec*(1+dice.IntN(10)/9*9))
		}
		order[i] = [2]int{i + lags[span.Writer], i}
	}
	slices.SortFunc(order, func(a, b [2]int) int { return slices.Compare(a[:], b[:]) })
	heard := make([]crdt.Span, len(spans))
	for i, at := range order {
		heard[i] = spans[at[1]]
	}
	return heard
}

// BenchmarkContend follows a node that stayed, and one that returns, through an epoch of the contend workload and into the next.
// It logs the epoch that they fold, which no change to the judge may alter. Give it one core, and -benchtime 1x.
func BenchmarkContend(b *testing.B) {
	t, data := loadContend(b)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 30)) // a node's, and the input
	tail, ballot := asHeard(t.Tail, contendPerSec), asHeard(t.Ballot, contendPerSec)
	run := func(name string, play func(b *testing.B, d *booker)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				dir := b.TempDir()
				if err := os.CopyFS(dir, os.DirFS(data)); err != nil {
					b.Fatal(err)
				}
				d := bookerIn(b, dir, new(time.UnixMilli(t.NowMs)))
				runtime.GC()
				play(b, d)
				d.check(d.Close())
			}
			b.ReportMetric(0, "ns/op")
		})
	}
	run("stayed", func(b *testing.B, d *booker) {
		perClaim(b, "live", len(tail), func() { d.stream(tail) })
		claims := d.Undecided()
		took := labelled(b, "lone", func() { d.ingest(t.LateRuns, 1) })
		b.ReportMetric(float64(took.Microseconds())/float64(d.Undecided()-claims), "lone-µs/claim")
		defer d.Pin()()
		cut, soon := d.Clock(), 2*contendPerSec
		perClaim(b, "next", soon, func() { d.stream(ballot[:soon]) })
		var id epoch.ID
		perClaim(b, "fold", len(tail), func() { id = d.fold(cut, t.NowMs) })
		b.Log("epoch", id)
		perClaim(b, "later", len(ballot)-soon, func() { d.stream(ballot[soon:]) })
		perClaim(b, "swap", len(ballot), func() { d.swapTo(id) })
	})
	run("returned", func(b *testing.B, d *booker) {
		perClaim(b, "runs", len(tail), func() { d.ingest(t.TailRuns[:16], 16); d.ingestAll(t.TailRuns[16:]) })
		perClaim(b, "restart", len(tail), d.restart)
	})
}
