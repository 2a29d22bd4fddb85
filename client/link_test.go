package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

// trickle answers with each text in turn, a byte every ten seconds, and then says nothing.
type trickle struct{ answers []string }

func (l *trickle) RoundTrip(r *http.Request) (*http.Response, error) {
	text := l.answers[0]
	l.answers = l.answers[1:]
	in, out := io.Pipe()
	go func() {
		for i := range len(text) {
			time.Sleep(10 * time.Second)
			_, _ = out.Write([]byte{text[i]})
		}
		if text[len(text)-1] != '}' {
			<-r.Context().Done()
		}
		out.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: in}, nil
}

func trickling(answers ...string) *client.Client {
	return client.New("node", client.WithHTTPClient(&http.Client{Transport: &trickle{answers}}))
}

func TestASlowAnswerIsAwaitedAndOneThatStopsIsAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		page, err := trickling(`{"docs":[`, `{"docs":[{"key":"crane/7"}]}`).ScanPage(t.Context(), api.Query{})
		if err != nil || len(page.Docs) != 1 {
			t.Errorf("got %+v, %v", page, err)
		}
	})
}

func TestAWatchSaysThatItHasBrokenOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heardAt time.Time
		var silence time.Duration
		opts := client.WatchOptions{Broken: func(err error) {
			if errors.Is(err, client.ErrUnreachable) {
				silence = time.Since(heardAt)
			}
		}}
		for event, err := range trickling(`data:{"id":"1"}`+"\n\n", `data:{"id":"2"}`+"\n\n").Watch(t.Context(), opts) {
			if heardAt = time.Now(); err != nil || event.ID == "2" {
				break
			}
		}
		if silence == 0 || silence > 30*time.Second {
			t.Errorf("it said so after %v", silence)
		}
	})
}

// slowNode takes 100 s over a request. Unless it is paused, it says meanwhile that it is alive.
type slowNode struct{ paused bool }

func (n slowNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if n.paused || r.URL.Path != "/healthz" {
		select {
		case <-r.Context().Done():
			return nil, context.Cause(r.Context())
		case <-time.After(100 * time.Second):
		}
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestAPausedNodeIsToldFromABusyOne(t *testing.T) {
	for paused, want := range map[bool]time.Duration{true: 30 * time.Second, false: 100 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			_, err := client.New("node", client.WithRetryFor(0), client.WithHTTPClient(&http.Client{Transport: slowNode{paused}})).Digest(t.Context())
			if errors.Is(err, client.ErrUnreachable) != paused || time.Since(began) != want {
				t.Errorf("paused %v: %v after %v", paused, err, time.Since(began))
			}
		})
	}
}
