//go:build unix

package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
)

// instant is a backend that costs nothing, so that what is left is the API's cost.
type instant struct {
	Backend
	hub *watch.Hub
}

var benchView = api.View{Epoch: api.Epoch{Number: 7, Hash: strings.Repeat("ab", 32)}}

func (i instant) Watch() *watch.Hub { return i.hub }

func (instant) Write(context.Context, []api.Edit, string) (api.Receipt, error) {
	return api.Receipt{Change: "0123456789abcdef:1234", Version: "0123456789abcdef", View: benchView}, nil
}

// serveInstant returns the hub, and a function that opens a bare connection:
// an http.Client would cost as much as the server being measured.
func serveInstant(b *testing.B) (*watch.Hub, func() net.Conn) {
	hub := watch.NewHub()
	hub.SetView(benchView)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	stopped := make(chan error)
	go func() { stopped <- New(instant{hub: hub}, Options{}).Serve(b.Context(), l) }()
	b.Cleanup(func() { <-stopped })
	return hub, func() net.Conn {
		conn, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { conn.Close() })
		return conn
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPatch is the CPU that HTTP adds to a write, the 64 clients' share included.
func BenchmarkPatch(b *testing.B) {
	_, dial := serveInstant(b)
	request := []byte("PATCH /v1/docs/depot-001/crane/7 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 17\r\n\r\n" + `{"status":"held"}`)
	b.ReportAllocs()
	b.SetParallelism(max(1, 64/runtime.GOMAXPROCS(0)))
	start := cpuTime(b)
	b.RunParallel(func(pb *testing.PB) {
		conn := dial()
		answers := bufio.NewReader(conn)
		for pb.Next() {
			_, err := conn.Write(request)
			for line := []byte(" "); err == nil && line[0] != '{'; {
				line, err = answers.ReadSlice('\n')
			}
			if err != nil {
				b.Error(err)
				return
			}
		}
	})
	b.ReportMetric(float64(cpuTime(b)-start)/float64(b.N), "cpu-ns/op")
}

// BenchmarkWatch publishes 30,000 keys a second, each of interest to some
// watcher, and reports the share of a core used, the readers' included.
func BenchmarkWatch(b *testing.B) {
	const tick, perTick = 10 * time.Millisecond, 300
	keys := make([]string, 1000*perTick)
	for i := range keys {
		keys[i] = fmt.Sprintf("depot-%03d/crane/%d", rand.IntN(1000), rand.IntN(5000))
	}
	narrow := make([]string, 1000)
	for i := range narrow {
		narrow[i] = fmt.Sprintf("depot-%03d/", i)
	}
	for _, prefixes := range [][]string{nil, {""}, narrow} {
		b.Run(fmt.Sprint("watchers=", len(prefixes)), func(b *testing.B) {
			hub, dial := serveInstant(b)
			for _, prefix := range prefixes {
				conn := dial()
				fmt.Fprintf(conn, "GET /v1/watch?prefix=%s HTTP/1.1\r\nHost: localhost\r\n\r\n", prefix)
				if status, _ := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(status, "200") {
					b.Fatal(status)
				}
				go io.Copy(io.Discard, conn)
			}
			ticks := time.Tick(tick)
			start := cpuTime(b)
			for i := 0; b.Loop(); i = (i + perTick) % len(keys) {
				<-ticks
				hub.Publish(slices.Values(keys[i : i+perTick]))
			}
			b.ReportMetric(100*float64(cpuTime(b)-start)/float64(b.Elapsed()), "%core")
		})
	}
}
