package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/client"
)

// pipes is a listener whose connections keep a test's own time.
type pipes chan net.Conn

func (pipes) Addr() net.Addr { return new(net.TCPAddr) }
func (p pipes) Close() error { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, open := <-p; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// standIn returns a transport to a node that takes so long over a probe, over each 4 kB of a body, and over any other answer.
func standIn(t *testing.T, probe, piece, answer time.Duration) *http.Transport {
	wait := func(d time.Duration) {
		select {
		case <-t.Context().Done():
		case <-time.After(d):
		}
	}
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" {
			wait(probe)
			return
		}
		for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, r.Body, 4000) {
			wait(piece)
		}
		wait(answer)
		_, _ = io.WriteString(w, "{}")
	})}
	listener, transport := make(pipes), client.NewTransport()
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		synctest.Wait() // for a dial that outlives its request
		server.Close()
		time.Sleep(time.Second) // it lingers over a body that was cut short
	})
	transport.Proxy = nil
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener <- far
		return near, nil
	}
	return transport
}

// wantPut makes one attempt at a write. It must be given up after 30 s if the node is paused, and else succeed.
func wantPut(ctx context.Context, t *testing.T, through http.RoundTripper, size int, paused bool) {
	t.Helper()
	began := time.Now()
	c := client.New("node", client.WithRetryFor(0), client.WithHTTPClient(&http.Client{Transport: through}))
	_, err := c.Put(ctx, "scan", map[string]string{"pdf": strings.Repeat("x", size)})
	if gaveUp := errors.Is(err, client.ErrUnreachable) && time.Since(began) == 30*time.Second; paused && !gaveUp || !paused && err != nil {
		t.Errorf("paused %v: %v after %v", paused, err, time.Since(began))
	}
}

func TestAWriteIsNotSilentWhileItsBytesCross(t *testing.T) {
	for paused, piece := range map[bool]time.Duration{true: time.Hour, false: time.Second} {
		synctest.Test(t, func(t *testing.T) { wantPut(t.Context(), t, standIn(t, time.Hour, piece, 0), 400_000, paused) })
	}
}

func TestAFullPoolTellsAPausedNodeFromABusyOne(t *testing.T) {
	for paused, probe := range map[bool]time.Duration{true: time.Hour, false: 0} {
		synctest.Test(t, func(t *testing.T) {
			transport := standIn(t, probe, 0, 55*time.Second)
			transport.MaxConnsPerHost = 1
			wantPut(t.Context(), t, transport, 1, paused)
		})
	}
}

func TestAProbesWaitForAConnectionIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := standIn(t, 0, 0, 55*time.Second)
		transport.MaxConnsPerHost = 1
		wantPut(t.Context(), t, struct{ http.RoundTripper }{transport}, 1, false)
	})
}

func TestAProbeIsNotTracedAsASendingOfTheWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sendings atomic.Int32
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{WroteHeaders: func() { sendings.Add(1) }})
		if wantPut(ctx, t, standIn(t, 0, 0, 55*time.Second), 1, false); sendings.Load() != 1 {
			t.Errorf("the trace saw %d sendings", sendings.Load())
		}
	})
}

func TestCallersWhoQueueLearnFromAnothersProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := standIn(t, time.Hour, 0, time.Hour)
		transport.MaxConnsPerHost = 2
		c := client.New("node", client.WithRetryFor(0), client.WithHTTPClient(&http.Client{Transport: transport}))
		var callers sync.WaitGroup
		for range 16 {
			callers.Go(func() {
				began := time.Now()
				if _, err := c.Put(t.Context(), "note", struct{}{}); !errors.Is(err, client.ErrUnreachable) || time.Since(began) != 30*time.Second {
					t.Errorf("%v after %v", err, time.Since(began))
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
	})
}
