package httpapi_test

import (
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/internal/server/httpapi"
)

func TestClientsBeyondTheLimitOnConnectionsWaitTheirTurn(t *testing.T) {
	const most, clients = 3, 10
	httpapi.LimitConnections(t, most)
	synctest.Test(t, func(t *testing.T) {
		var begun atomic.Int32
		server := serveInMemory(t, func() {
			begun.Add(1)
			time.Sleep(time.Minute)
		})
		var all sync.WaitGroup
		for range clients {
			all.Go(func() { server.batch(t, http.StatusOK) })
		}
		time.Sleep(30 * time.Second)
		if got := begun.Load(); got != most {
			t.Errorf("%d are served at once", got)
		}
		all.Wait()
	})
}

func TestConnectionsThatAskForNothingGiveWay(t *testing.T) {
	const most = 3
	httpapi.LimitConnections(t, most)
	for _, sent := range []string{
		"",
		"GET /v1/docs/k HTTP/1.1\r\nHost: loc",
		"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n",
		"POST /v1/batch HTTP/1.1\r\nHost: stranger.example\r\nContent-Length: 10\r\n\r\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			server := serveInMemory(t, func() {})
			for range most {
				conn, _ := server.dial(t.Context(), "", "")
				defer conn.Close()
				io.WriteString(conn, sent)
				go io.Copy(io.Discard, conn)
			}
			began := time.Now() // in the bubble
			if server.batch(t, http.StatusOK); time.Since(began) > 2*time.Second {
				t.Errorf("behind connections that had sent %q, a write waited %v", sent, time.Since(began))
			}
		})
	}
}
