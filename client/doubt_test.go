package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestNoRefusalDeniesAnAttemptThatGotNoAnswer(t *testing.T) {
	t.Parallel()
	for _, code := range []api.Code{api.CodeHomeUnreachable, api.CodeHomeClosed, api.CodeUnauthorized, api.CodeForbidden, api.CodeOutsideShare} {
		var requests atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if requests.Add(1) == 2 { // on a connection that has been used, so net/http sends it again unasked
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(code.Status())
			_ = json.NewEncoder(w).Encode(api.Errorf(code, "no"))
		}))
		c := client.New(node.URL, client.WithRetryFor(time.Millisecond))
		for _, want := range []api.Code{code, api.CodeOutcomeUnknown} {
			if _, err := c.Increment(t.Context(), "stock", map[string]int{"n": -1}); api.CodeOf(err) != want {
				t.Errorf("got %v, and not %s", err, want)
			}
		}
		node.Close()
	}
}

// forgetful delivers the first request, loses its answer, and has the node come back on an empty disk before the next.
type forgetful struct{ wipe func() }

func (f *forgetful) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(r)
	if wipe := f.wipe; err == nil && wipe != nil {
		resp.Body.Close()
		f.wipe = nil
		wipe()
		return nil, errors.New("answer lost")
	}
	return resp, err
}

func TestAWriteIsNotRepeatedAtANodeThatHasLostItsDiskSince(t *testing.T) {
	t.Parallel()
	repeatAtANewDisk(t, 0)
}

func TestAWriteIsNotRepeatedAtANewDiskThatHasRestarted(t *testing.T) {
	t.Parallel()
	repeatAtANewDisk(t, 1)
}

func repeatAtANewDisk(t *testing.T, restarts int) {
	alpha, _, gamma := nodetest.Three(t)
	link := &forgetful{wipe: func() {
		nodetest.Converge(t, alpha, gamma)
		gamma.Stop()
		check(t)(nil, os.RemoveAll(gamma.DataDir()))
		gamma.Start()
		nodetest.Converge(t, alpha, gamma)
		for range restarts {
			gamma.Stop()
			gamma.Start()
			nodetest.Converge(t, alpha, gamma)
		}
	}}
	c := client.New(gamma.URL, client.WithHTTPClient(&http.Client{Transport: link}))
	if _, err := c.Increment(t.Context(), "stock", map[string]int{"n": 1}); api.CodeOf(err) != api.CodeKeysLost {
		t.Errorf("the repeat gave %v", err)
	}
	check(t)(through(gamma, &lossy{lose: 1}).Increment(t.Context(), "stock", map[string]int{"n": 10}))
	if doc, _, err := c.Get(t.Context(), "stock"); string(doc.Doc) != `{"n":11}` {
		t.Errorf("got %s, %v", doc.Doc, err)
	}
}

// paused stands for a client that slept for eleven minutes before each repeat.
type paused struct{ lossy }

func (p *paused) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header[api.HeaderFirstSent] != nil {
		r = r.Clone(r.Context())
		r.Header.Set(api.HeaderFirstSent, "11m")
	}
	return p.lossy.RoundTrip(r)
}

func TestARepeatIsRefusedOnceItsKeyMayBeForgotten(t *testing.T) {
	t.Parallel()
	c := client.New(nodetest.Found(t).URL, client.WithHTTPClient(&http.Client{Transport: &paused{lossy{lose: 1}}}))
	if _, err := c.Increment(t.Context(), "stock", map[string]int{"n": 1}); api.CodeOf(err) != api.CodeKeysLost {
		t.Errorf("the repeat gave %v", err)
	}
}

func TestEveryRepeatSaysWhenItWasFirstSent(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n := requests.Add(1)
		if n%2 == 0 { // on a connection that has been used
			panic(http.ErrAbortHandler)
		}
		if n > 1 && (r.Header.Get(api.HeaderFirstSent) == "" || r.Header.Get(api.HeaderIdempotencyKey) == "") {
			t.Errorf("a %s was repeated with %v", r.Method, r.Header)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer node.Close()
	c := client.New(node.URL)
	check(t)(c.Status(t.Context()))
	check(t)(c.Increment(t.Context(), "stock", map[string]int{"n": 1}))
	check(t)(c.Delete(t.Context(), "stock"))
}

func TestARepeatCountsItsWaitForAConnection(t *testing.T) {
	t.Parallel()
	const wait = 300 * time.Millisecond
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header[api.HeaderFirstSent] == nil {
			panic(http.ErrAbortHandler)
		}
		if ago, err := time.ParseDuration(r.Header.Get(api.HeaderFirstSent)); ago < 2*wait {
			t.Errorf("after two dials of %v it says %v, %v", wait, ago, err)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer node.Close()
	slow := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(wait)
		return new(net.Dialer).DialContext(ctx, network, address)
	}}
	check(t)(client.New(node.URL, client.WithHTTPClient(&http.Client{Transport: slow})).Increment(t.Context(), "stock", map[string]int{"n": 1}))
}
