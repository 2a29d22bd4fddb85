package httpapi_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
)

func TestABodyThatWaitsHoldsUpNoOtherOnItsConnection(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1
	lender.Close()
	synctest.Test(t, func(t *testing.T) {
		server := httpapi.New(writer{write: func() { time.Sleep(budget.LongestWait / 25) }}, httpapi.Options{TLS: &tls.Config{Certificates: lender.TLS.Certificates}})
		server.LimitLargeBodies(api.MaxBatchBytes)
		trust := lender.Client().Transport.(*http.Transport).TLSClientConfig
		transport := &http.Transport{DialContext: listenInMemory(t, server).dial, TLSClientConfig: trust, ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
		defer transport.CloseIdleConnections()
		padding := strings.Repeat(" ", 1100<<10)
		send := func(middle io.Reader) {
			body := io.MultiReader(strings.NewReader(padding), middle, strings.NewReader(`{"edits": [{"op": "delete", "key": "k"}]}`))
			resp, err := (&http.Client{Transport: transport}).Post("https://127.0.0.1/v1/batch", "application/json", body)
			if err != nil {
				t.Errorf("no answer: %v", err)
				return
			}
			defer resp.Body.Close()
			if text, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK || resp.ProtoMajor != 2 {
				t.Errorf("answered %s by %s: %s", resp.Status, resp.Proto, text)
			}
		}
		// The first takes all the room, and pauses until the others wait for it.
		pause, resume := io.Pipe()
		var clients sync.WaitGroup
		clients.Go(func() { send(pause) })
		synctest.Wait()
		for range 20 {
			clients.Go(func() { send(http.NoBody) })
		}
		synctest.Wait()
		resume.Close()
		clients.Wait()
	})
}

// distant is a connection on which all that is written arrives late.
type distant struct {
	net.Conn
	onItsWay chan func()
	delay    time.Duration
}

func (d distant) Write(p []byte) (int, error) {
	piece, due := bytes.Clone(p), time.Now().Add(d.delay)
	d.onItsWay <- func() {
		time.Sleep(time.Until(due))
		_, _ = d.Conn.Write(piece) // the reader hears of a broken connection
	}
	return len(p), nil
}

func TestTheLargestBatchCrossesTwoGeostationaryHops(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate for 127.0.0.1
	lender.Close()
	synctest.Test(t, func(t *testing.T) {
		server := listenInMemory(t, httpapi.New(writer{write: func() {}}, httpapi.Options{TLS: &tls.Config{Certificates: lender.TLS.Certificates}}))
		onItsWay, answered := make(chan func(), 1<<16), make(chan struct{})
		defer close(answered)
		go func() {
			for {
				select {
				case arrive := <-onItsWay:
					arrive()
				case <-answered:
					return
				}
			}
		}()
		dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := server.dial(ctx, network, addr)
			return distant{conn, onItsWay, 1200 * time.Millisecond}, err
		}
		transport := &http.Transport{DialContext: dial, TLSClientConfig: lender.Client().Transport.(*http.Transport).TLSClientConfig, ForceAttemptHTTP2: true}
		defer time.Sleep(time.Minute) // for the last bytes to arrive
		defer transport.CloseIdleConnections()
		const batch = `{"edits": [{"op": "delete", "key": "k"}]}`
		body := strings.NewReader(batch + strings.Repeat(" ", api.MaxBatchBytes-len(batch)))
		resp, err := (&http.Client{Transport: transport}).Post("https://127.0.0.1/v1/batch", "application/json", body)
		if err != nil {
			t.Fatalf("no answer: %v", err)
		}
		defer resp.Body.Close()
		if text, _ := io.ReadAll(resp.Body); resp.StatusCode != http.StatusOK || resp.ProtoMajor != 2 {
			t.Errorf("answered %s by %s: %s", resp.Status, resp.Proto, text)
		}
	})
}
