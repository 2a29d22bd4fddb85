//go:build unix

package store_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

var regionClaims = flag.Int("region", 7_800_000, "how many `claims` BenchmarkRegionWithNoQuorum has. Each takes about a kilobyte of disk")

// To make up a whole region's claims would take hours. So four depots race for a fiftieth of the bays, and the others are copies of those.
const regionCopies, depotsPerCopy = 50, 4

// regionWriter reads the same from either end, as rows have it both ways.
func regionWriter(n int) clock.WriterID { return 0xf1e2d3_0000_d3e2f1 | clock.WriterID(n)*0x0101<<24 }

// copiesOf returns each copy's version of a span.
func copiesOf(span crdt.Span) (copies []crdt.Span) {
	after := func(mark string) (places []int) {
		for at := 0; strings.Contains(span.Rows[at:], mark); places = append(places, at) {
			at += strings.Index(span.Rows[at:], mark) + len(mark)
		}
		return places
	}
	writers, bays := after("\xf1\xe2\xd3"), after("bay-")
	for n := range regionCopies {
		rows, digits := []byte(span.Rows), fmt.Sprintf("%03d", 1+n)
		for _, at := range writers {
			if at+2 < len(rows) && strings.HasPrefix(span.Rows[at+2:], "\xd3\xe2\xf1") { // or else it is part of a time
				rows[at] += byte(n * depotsPerCopy)
				rows[at+1] = rows[at]
			}
		}
		for _, at := range bays {
			copy(rows[at:], digits)
		}
		writer := regionWriter(int(byte(span.Writer>>24)) + n*depotsPerCopy)
		copies = append(copies, crdt.Span{Writer: writer, From: span.From, To: span.To, Rows: string(rows)})
	}
	return copies
}

// BenchmarkRegionWithNoQuorum is one of 200 depots that book berths for three hours while they are cut off together.
// It takes in the others' claims, restarts, seals its own for a homecoming, and swaps to the epoch that has them all. Give it one core, and -benchtime 1x.
func BenchmarkRegionWithNoQuorum(b *testing.B) {
	f := newRacers(b, 1, depotsPerCopy, contendBays/regionCopies, 1.7e12, dayMs)
	for n := range f.depots {
		f.depots[n].last.Writer = regionWriter(n)
	}
	f.holds = 17
	spans, dir := f.race(*regionClaims/regionCopies), b.TempDir()
	now := time.UnixMilli(f.nowMs)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(768 << 20))
	seconds := func(phase string, step func()) { b.ReportMetric(labelled(b, phase, step).Seconds(), phase+"-s") }
	for b.Loop() {
		d := bookerIn(b, dir, &now)
		seconds("live", func() {
			for i, span := range spans {
				if d.stream(copiesOf(span)); i%depotsPerCopy == 0 {
					now = now.Add(time.Millisecond)
					d.step()
				}
				if d.MergeDue() {
					d.check(d.Merge(b.Context()))
				}
			}
		})
		var heap runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&heap)
		b.ReportMetric(float64(heap.HeapAlloc>>20), "heap-MiB")
		b.ReportMetric(float64(folderBytes(b, filepath.Join(dir, "claims"))>>20), "scratch-MiB")
		b.ReportMetric(float64(d.Undecided()), "claims")
		own, began := d.Writer(), time.Now()
		seconds("restart", d.restart)
		b.ReportMetric(time.Since(began).Seconds(), "restart-wall-s")
		seconds("seal", func() {
			_, err := d.Seal(b.Context(), []clock.Dot{{Writer: own}}, bundle.Shards{"bay-020", "bay-040"})
			d.check(err)
		})
		var id epoch.ID
		seconds("fold", func() { id = d.fold(d.Clock(), now.UnixMilli()) }) // which a homecoming's folders share
		seconds("swap", func() { d.swapTo(id) })
		d.check(d.Close())
	}
	b.ReportMetric(0, "ns/op")
}

func folderBytes(tb testing.TB, dir string) (bytes int64) {
	files, err := os.ReadDir(dir)
	if err != nil {
		tb.Fatal(err)
	}
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}
