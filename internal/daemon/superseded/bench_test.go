//go:build unix

package superseded

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// BenchmarkBacklog lists what a depot finds beaten when it returns, and then looks keys up as
// clients' requests do. Times are the processor's, with the database's own compactions.
func BenchmarkBacklog(b *testing.B) {
	for _, count := range []int{170_000, 1_300_000} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				benchmarkBacklog(b, count)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func benchmarkBacklog(b *testing.B, count int) {
	l, err := Open(Config{Name: "oslo", Dir: filepath.Join(b.TempDir(), "list"), HasRoom: func() error { return nil }, Log: slog.Default()})
	if err != nil {
		b.Fatal(err)
	}
	defer l.Close()
	key := func(i int) string { return fmt.Sprintf("freight/%04d/lot-%07d", i/50_000, i/2*3) }
	values := make([]Value, count)
	for i := range values {
		values[i] = Value{
			Key: key(i), Field: []string{"/slot", "/weight"}[i%2], Value: fmt.Append(nil, rand.IntN(30_000)),
			Change: fmt.Sprint("5f0c9d1e22ab4f07-", rand.IntN(4e6)), Time: 1.8e12 + rand.Int64N(1e7), By: fmt.Sprintf("depot-%04d", rand.IntN(400)),
		}
	}
	began := processorTime()
	for from := 0; from < count && err == nil; from += 8192 {
		err = l.Add(values[from:min(from+8192, count)])
	}
	time.Sleep(3 * time.Second)
	listed := processorTime()
	const lookups = 10_000
	for i := 0; i < lookups && err == nil; i++ {
		_, err = l.Of(key(rand.IntN(count)))
	}
	if err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(listed-began)/float64(count), "ns/value")
	b.ReportMetric(float64(processorTime()-listed)/lookups, "ns/lookup")
}

func processorTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it cannot fail
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
