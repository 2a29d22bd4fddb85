// Package flood sends a node more writes than it can make, at as little cost to the sender as it can.
// It may use up the loopback's ports, so run it under scripts/isolate.
package flood

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// patience is how long a client waits for its answer.
	patience = 3 * time.Second
	// maxInFlight keeps a few floods within a process's limit on open files. A request beyond it counts as lost.
	maxInFlight = 5000
)

var errNoConnection = errors.New("all of the flood's connections are in use")

// Flood is clients that send batches, and ignore Retry-After. Each request takes an idle connection, or opens one.
type Flood struct {
	address        string
	edits          int
	idle           chan *conn
	sent, inFlight atomic.Int64
	clients        sync.WaitGroup

	mu    sync.Mutex
	tally Tally
}

// Tally is what became of the requests that ended in some time.
type Tally struct {
	Took time.Duration
	// Made were answered with 200 in time, and Lost not at all.
	Made, Lost int
	// Refusals has how long each took, in order.
	Refusals []time.Duration
}

// PerSecond is the rate of those that were made.
func (t Tally) PerSecond() float64 { return float64(t.Made) / t.Took.Seconds() }

// Refusal is the time within which a share of the refusals came.
func (t Tally) Refusal(share float64) time.Duration {
	if len(t.Refusals) == 0 {
		return 0
	}
	return t.Refusals[int(share*float64(len(t.Refusals)-1))]
}

type conn struct {
	net.Conn
	in *bufio.Reader
}

// New returns one whose batches have so many edits. The caller must close it.
func New(address string, edits int) *Flood {
	return &Flood{address: address, edits: edits, idle: make(chan *conn, maxInFlight)}
}

// Close waits for the requests that are under way.
func (f *Flood) Close() {
	f.clients.Wait()
	for len(f.idle) > 0 {
		(<-f.idle).Close()
	}
}

// InTurn has a few clients each wait for its answer, which measures the node's capacity.
func (f *Flood) InTurn(d time.Duration) Tally {
	return f.count(d, func(end time.Time) {
		for range 16 {
			f.clients.Go(func() {
				for time.Now().Before(end) {
					f.send()
				}
			})
		}
		f.clients.Wait()
	})
}

// At sends at a rate, whatever the answers.
func (f *Flood) At(perSecond float64, d time.Duration) Tally {
	return f.count(d, func(end time.Time) {
		for began, sent := time.Now(), 0.0; time.Now().Before(end); time.Sleep(time.Millisecond) {
			for ; sent < time.Since(began).Seconds()*perSecond; sent++ {
				f.clients.Go(f.send)
			}
		}
	})
}

func (f *Flood) count(d time.Duration, load func(end time.Time)) Tally {
	f.mu.Lock()
	f.tally = Tally{Took: d}
	f.mu.Unlock()
	load(time.Now().Add(d))
	f.mu.Lock()
	defer f.mu.Unlock()
	t := f.tally
	t.Refusals = slices.Sorted(slices.Values(t.Refusals))
	return t
}

func (f *Flood) send() {
	began := time.Now()
	status, err := f.post(f.nextBatch(), began.Add(patience))
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case err != nil:
		f.tally.Lost++
	case status == http.StatusOK:
		f.tally.Made++
	default:
		f.tally.Refusals = append(f.tally.Refusals, time.Since(began))
	}
}

func (f *Flood) nextBatch() string {
	n, edits := f.sent.Add(1), make([]string, f.edits)
	for i := range edits {
		edits[i] = fmt.Sprintf(`{"op":"patch","key":"k/%d","doc":{"v":%d}}`, (n*int64(f.edits)+int64(i))*7919%200_000, n)
	}
	return `{"edits":[` + strings.Join(edits, ",") + `]}`
}

func (f *Flood) post(body string, deadline time.Time) (status int, err error) {
	defer f.inFlight.Add(-1)
	if f.inFlight.Add(1) > maxInFlight {
		return 0, errNoConnection
	}
	var c *conn
	select {
	case c = <-f.idle:
	default:
		dialled, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", f.address)
		if err != nil {
			return 0, err
		}
		c = &conn{dialled, bufio.NewReader(dialled)}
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
		return 0, err
	}
	f.idle <- c
	return answer.StatusCode, nil
}
