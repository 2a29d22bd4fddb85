//go:build unix

package lists_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// BenchmarkBacklog lists what a depot finds beaten when it returns, and then looks keys up as clients' requests do. Times are the processor's.
func BenchmarkBacklog(b *testing.B) {
	for _, count := range []int{200_000, 1_300_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				benchmarkBacklog(b, count)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func benchmarkBacklog(b *testing.B, count int) {
	d := nodetest.Found(b)
	defer d.Stop()
	key := func(i int) string { return fmt.Sprintf("freight/%04d/lot-%07d", i/50_000, i/2*3) }
	values := make([]segment.Value, count)
	for i := range values {
		values[i] = segment.Value{
			Key: key(i), Field: []string{"/slot", "/weight"}[i%2], Value: fmt.Sprint(rand.IntN(30_000)),
			Change: nodetest.Change(0x5f0c9d1e22ab4f07, rand.IntN(4e6)), Time: 1.8e12 + rand.Int64N(1e7), By: fmt.Sprintf("depot-%04d", rand.IntN(400)),
		}
	}
	began := processorTime()
	nodetest.Supersede(b, d.Node, values...)
	b.ReportMetric(float64(processorTime()-began)/float64(count), "ns/value")
	bytes := int64(0)
	for _, name := range segmentsOf(d) {
		info, _ := os.Stat(name)
		bytes += info.Size()
	}
	b.ReportMetric(float64(bytes)/float64(count), "bytes/value")
	for unit, suffix := range map[string]string{"ns/lookup": "", "ns/miss": "x"} {
		const lookups = 10_000
		began = processorTime()
		for range lookups {
			if _, err := d.Node.Lists().Of(key(rand.IntN(count)) + suffix); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(processorTime()-began)/lookups, unit)
	}
}

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it cannot fail
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
