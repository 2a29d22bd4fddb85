package httpapi_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
)

// writer is a backend that only writes, by calling a function.
type writer struct {
	httpapi.Backend
	write func()
}

func (w writer) Write(context.Context, []api.Edit, string) (api.Receipt, error) {
	w.write()
	return api.Receipt{}, nil
}

// pipes is a listener in memory, so that minutes can pass in no time.
type pipes chan net.Conn

func (p pipes) Addr() net.Addr { return &net.TCPAddr{} }
func (p pipes) Close() error   { close(p); return nil }

func (p pipes) Accept() (net.Conn, error) {
	if conn, ok := <-p; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (p pipes) dial(context.Context, string, string) (net.Conn, error) {
	client, server := net.Pipe()
	p <- server
	return client, nil
}

func serveInMemory(t *testing.T, write func()) pipes {
	return listenInMemory(t, httpapi.New(writer{write: write}, httpapi.Options{}))
}

func listenInMemory(t *testing.T, server *httpapi.Server) pipes {
	listener, served := make(pipes), make(chan error)
	go func() { served <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { <-served })
	return listener
}

// batch sends a body of unknown length, and requires an answer with that status.
func (p pipes) batch(t *testing.T, status int) { p.paddedBatch(t, 0, status) }

func (p pipes) paddedBatch(t *testing.T, padding, status int) {
	client := http.Client{Transport: &http.Transport{DialContext: p.dial, DisableKeepAlives: true}}
	body := io.MultiReader(strings.NewReader(`{"edits": [{"op": "delete", "key": "k"}]}` + strings.Repeat(" ", padding)))
	resp, err := client.Post("http://localhost/v1/batch", "application/json", body)
	if err != nil {
		t.Errorf("no answer: %v", err)
		return
	}
	defer resp.Body.Close()
	if text, _ := io.ReadAll(resp.Body); resp.StatusCode != status {
		t.Errorf("answered %s, want %d: %s", resp.Status, status, text)
	}
}

func TestAWriteIsAnsweredHoweverLongTheDiskTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serveInMemory(t, func() { time.Sleep(time.Hour) }).batch(t, http.StatusOK)
	})
}

func TestWaitingForMemoryIsNotTheClientsFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var made atomic.Int32
		slow := httpapi.New(writer{write: func() { made.Add(1); time.Sleep(budget.LongestWait * 2 / 3) }}, httpapi.Options{})
		slow.LimitLargeBodies(api.MaxBatchBytes)
		server := listenInMemory(t, slow)
		var clients sync.WaitGroup
		for i := range 20 { // each may be 16 MiB, so only one is read at a time
			status := http.StatusOK
			if i >= 2 { // its turn would come too late
				status = http.StatusServiceUnavailable
			}
			clients.Go(func() { server.paddedBatch(t, 1<<20, status) })
			synctest.Wait()
		}
		if clients.Wait(); made.Load() != 2 {
			t.Errorf("%d batches reached the node, want 2", made.Load())
		}
	})
}

func TestAPanicIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serveInMemory(t, func() { panic("a broken invariant") }).batch(t, http.StatusInternalServerError)
	})
}

func TestAClientThatTakesNoAnswerIsDropped(t *testing.T) {
	for _, line := range []string{"GET /healthz", "OPTIONS /v1/batch", "GET /debug/pprof/"} {
		synctest.Test(t, func(t *testing.T) {
			conn, _ := serveInMemory(t, nil).dial(t.Context(), "", "")
			defer conn.Close()
			io.WriteString(conn, line+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
			time.Sleep(time.Hour)
			if n, err := conn.Read(make([]byte, 1)); err != io.EOF {
				t.Errorf("%s: after an hour the connection gave %d bytes and %v", line, n, err)
			}
		})
	}
}
