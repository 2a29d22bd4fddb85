package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// flood is clients that send batches, and give up after three seconds. Each request takes an idle connection, or opens one.
type flood struct {
	address      string
	edits        int
	idle         chan *floodConn
	sent, timely atomic.Int64
	clients      sync.WaitGroup
}

type floodConn struct {
	net.Conn
	in *bufio.Reader
}

func (f *flood) send() {
	deadline, n := time.Now().Add(3*time.Second), f.sent.Add(1)
	edits := make([]string, f.edits)
	for i := range edits {
		edits[i] = fmt.Sprintf(`{"op":"patch","key":"k/%d","doc":{"v":%d}}`, (n*int64(f.edits)+int64(i))*7919%200_000, n)
	}
	body := `{"edits":[` + strings.Join(edits, ",") + `]}`
	var c *floodConn
	select {
	case c = <-f.idle:
	default:
		conn, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", f.address)
		if err != nil {
			return
		}
		c = &floodConn{conn, bufio.NewReader(conn)}
	}
	_ = c.SetDeadline(deadline) // a failure here or in the write shows in the read
	fmt.Fprintf(c, "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	answer, err := http.ReadResponse(c.in, nil)
	if err == nil {
		_, err = io.Copy(io.Discard, answer.Body)
		answer.Body.Close()
	}
	if err != nil {
		c.Close()
		return
	}
	if f.idle <- c; answer.StatusCode == http.StatusOK {
		f.timely.Add(1)
	}
}

// rate runs load for a time, and returns how many requests were answered with 200 in each second of it.
func (f *flood) rate(d time.Duration, load func(end time.Time)) float64 {
	f.timely.Store(0)
	load(time.Now().Add(d))
	return float64(f.timely.Load()) / d.Seconds()
}

func (f *flood) inTurn(end time.Time) {
	for range 16 {
		f.clients.Go(func() {
			for time.Now().Before(end) {
				f.send()
			}
		})
	}
	f.clients.Wait()
}

func (f *flood) at(perSecond float64) func(time.Time) {
	return func(end time.Time) {
		for began, sent := time.Now(), 0.0; time.Now().Before(end); time.Sleep(time.Millisecond) {
			for ; sent < time.Since(began).Seconds()*perSecond; sent++ {
				f.clients.Go(f.send)
			}
		}
	}
}

// BenchmarkOverload offers a node with one core and the least memory a multiple of its capacity for 30 s, and then half of it.
// Give it -benchtime 1x, and a few cores for the clients. The node takes the last.
func BenchmarkOverload(b *testing.B) {
	binary, err := build()
	var cpus unix.CPUSet
	if err != nil || unix.SchedGetaffinity(0, &cpus) != nil {
		b.Fatal(err)
	}
	var cores []string
	for core := 0; len(cores) < cpus.Count(); core++ {
		if cpus.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	last, _ := strconv.Atoi(cores[len(cores)-1])
	// The clients must keep off the node's core, or their work would count as its own.
	if out, err := exec.Command("taskset", "-apc", strings.Join(cores[:len(cores)-1], ","), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	for _, c := range []struct{ edits, load int }{{50, 2}, {50, 10}, {10, 2}, {1, 2}} {
		b.Run(fmt.Sprintf("edits=%d/load=%d", c.edits, c.load), func(b *testing.B) {
			s, err := swarm.Start(b.Context(), swarm.Config{Binary: binary, Dir: b.TempDir(), Nodes: 1, CPUs: []int{last}, Args: []string{"--memory", "192MiB"}})
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			node := s.Nodes()[0]
			f := &flood{address: strings.TrimPrefix(node.URL, "http://"), edits: c.edits, idle: make(chan *floodConn, 1<<16)}
			f.rate(8*time.Second, f.inTurn)
			capacity := f.rate(6*time.Second, f.inTurn)
			b.ReportMetric(capacity, "capacity/s")
			b.ReportMetric(100*f.rate(30*time.Second, f.at(float64(c.load)*capacity))/capacity, "%-of-capacity")
			f.rate(2*time.Second, f.at(capacity/2))
			b.ReportMetric(200*f.rate(5*time.Second, f.at(capacity/2))/capacity, "%-answered-after-2s")
			f.clients.Wait()
			b.ReportMetric(peakMiB(b, node.PID()), "peak-MiB")
			for len(f.idle) > 0 {
				(<-f.idle).Close()
			}
		})
	}
}

func peakMiB(b *testing.B, pid int) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		b.Fatal(err)
	}
	kiB, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	return float64(kiB) / 1024
}
