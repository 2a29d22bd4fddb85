package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func check(t *testing.T) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
}

// lossy delivers every request, and loses the first few answers.
type lossy struct{ lose, sent int }

func (l *lossy) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := http.DefaultTransport.RoundTrip(r)
	if l.sent++; err == nil && l.sent <= l.lose {
		resp.Body.Close()
		return nil, errors.New("answer lost")
	}
	return resp, err
}

func through(d *nodetest.Depot, l *lossy, opts ...client.Option) *client.Client {
	return client.New(d.URL, append(opts, client.WithHTTPClient(&http.Client{Transport: l}))...)
}

func TestRetriedWritesCountOnce(t *testing.T) {
	t.Parallel()
	d, ctx, ok := nodetest.Found(t), t.Context(), check(t)
	ok(through(d, &lossy{lose: 2}).Put(ctx, "k", struct{}{}, client.IfAbsent()))
	ok(through(d, &lossy{lose: 3}).Increment(ctx, "k", map[string]int{"n": 1}))
	if doc, _, err := d.Client.Get(ctx, "k"); string(doc.Doc) != `{"n":1}` {
		t.Errorf("got %s, %v", doc.Doc, err)
	}
}

func TestANodeThatHasLostKeysIsSentOnlyNewWritesWithoutOne(t *testing.T) {
	t.Parallel()
	var unkeyed atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(api.HeaderIdempotencyKey) == "" {
			unkeyed.Add(1)
			_ = json.NewEncoder(w).Encode(api.Receipt{})
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(api.Errorf(api.CodeKeysLost, "no"))
	}))
	defer node.Close()
	send := func(link *lossy, opts ...client.WriteOption) api.Code {
		_, err := client.New(node.URL, client.WithHTTPClient(&http.Client{Transport: link})).Delete(t.Context(), "k", opts...)
		return api.CodeOf(err)
	}
	if send(&lossy{lose: 1}) != api.CodeKeysLost || send(&lossy{}, client.IdempotencyKey("mine")) != api.CodeKeysLost || unkeyed.Load() > 0 {
		t.Error("a write that may have been sent before went without its key")
	}
	if code := send(&lossy{}); code != "" || unkeyed.Load() != 1 {
		t.Errorf("a new write got %q", code)
	}
}

func TestWhatIsNotRetried(t *testing.T) {
	t.Parallel()
	d, ctx := nodetest.Found(t), t.Context()
	link := &lossy{}
	if _, err := through(d, link).Delete(ctx, "k", client.IfMatch("v")); api.CodeOf(err) != api.CodePreconditionFailed || link.sent != 1 {
		t.Errorf("a refusal: %v after %d attempts", err, link.sent)
	}
	link = &lossy{lose: 1}
	if _, err := through(d, link).Compact(ctx); !errors.Is(err, client.ErrUnreachable) || link.sent != 1 {
		t.Errorf("a compaction: %v after %d attempts", err, link.sent)
	}
	link = &lossy{lose: 1}
	if _, err := through(d, link, client.WithRetryFor(0)).Status(ctx); !errors.Is(err, client.ErrUnreachable) || link.sent != 1 {
		t.Errorf("with retries off: %v after %d attempts", err, link.sent)
	}
	ended, cancel := context.WithCancel(ctx)
	cancel()
	if _, err := d.Client.Status(ended); !errors.Is(err, context.Canceled) {
		t.Errorf("after the context ended: %v", err)
	}
}

func TestScanCrossesPages(t *testing.T) {
	t.Parallel()
	d, ctx, ok := nodetest.Found(t), t.Context(), check(t)
	const prefix, doc = "a&b ?%/../", `{"v":"<1.0>"}`
	var edits []api.Edit
	for i := range api.MaxPageLimit {
		edits = append(edits, api.Edit{Op: api.Put, Key: fmt.Sprintf("%s%04d", prefix, i), Doc: json.RawMessage(doc)})
	}
	ok(d.Client.Batch(ctx, edits))
	ok(d.Client.Put(ctx, prefix+"last", json.RawMessage(doc)))
	ok(d.Client.Put(ctx, "b", json.RawMessage(doc)))
	var keys []string
	for got, err := range d.Client.Scan(ctx, prefix) {
		if err != nil || string(got.Doc) != doc {
			t.Fatalf("got %s, %v", got.Doc, err)
		}
		keys = append(keys, got.Key)
	}
	if len(keys) != len(edits)+1 || !slices.IsSorted(keys) {
		t.Errorf("got %d keys, want %d in order", len(keys), len(edits)+1)
	}
}

func TestGetOfAnAbsentKeyShowsItsQuarantine(t *testing.T) {
	t.Parallel()
	_, beta := nodetest.Raced(t)
	doc, view, err := beta.Client.Get(t.Context(), "dock/1")
	if api.CodeOf(err) != api.CodeNotFound || len(doc.Quarantined) != 1 || view.Epoch.Number == 0 {
		t.Errorf("got %+v, %+v, %v", doc, view, err)
	}
}

func TestWatchOutlivesARestart(t *testing.T) {
	t.Parallel()
	d, ok := nodetest.Found(t), check(t)
	ctx, cancel := context.WithCancel(t.Context())
	next, stop := iter.Pull2(d.Client.Watch(ctx, client.WatchOptions{}))
	defer stop()
	expect := func(kind api.EventType, keys ...string) {
		t.Helper()
		event, err, _ := next()
		for event.Type == api.EventView {
			event, err, _ = next()
		}
		if event.Type != kind || !slices.Equal(event.Keys, keys) {
			t.Fatalf("got %+v, %v; want %s %q", event, err, kind, keys)
		}
	}
	expect(api.EventReady)
	ok(d.Client.Put(ctx, "before", struct{}{}))
	expect(api.EventChange, "before")
	d.Stop()
	d.Start()
	expect(api.EventReset)
	ok(d.Client.Put(ctx, "after", struct{}{}))
	expect(api.EventChange, "after")
	cancel()
	for event, err, _ := next(); !errors.Is(err, context.Canceled); event, err, _ = next() {
		if event.Type != api.EventView {
			t.Fatalf("after cancelling: %+v, %v", event, err)
		}
	}
}

func TestARemovalThatTookEffectIsNotReportedAsRefused(t *testing.T) {
	t.Parallel()
	d, ctx, ok := nodetest.Found(t), t.Context(), check(t)
	ok(d.Client.IssueToken(ctx, api.Token{Name: "gate", Role: "read"}))
	if err := through(d, &lossy{lose: 1}).RevokeToken(ctx, "gate"); api.CodeOf(err) != "" || !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("after a lost answer: %v", err)
	}
	if err := through(d, &lossy{}).RevokeToken(ctx, "gate"); api.CodeOf(err) != api.CodeNotFound {
		t.Errorf("with no such token: %v", err)
	}
}

// busyNode refuses every request, and notes when each came.
type busyNode struct{ asked []time.Time }

func (n *busyNode) RoundTrip(*http.Request) (*http.Response, error) {
	n.asked = append(n.asked, time.Now())
	w := httptest.NewRecorder()
	w.Header().Set("Retry-After", "2")
	w.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(w).Encode(api.Errorf(api.CodeUnavailable, "overloaded"))
	return w.Result(), nil
}

func TestABusyNodeIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		node := new(busyNode)
		_, err := client.New("http://node", client.WithHTTPClient(&http.Client{Transport: node})).Delete(t.Context(), "k")
		if api.CodeOf(err) != api.CodeUnavailable || len(node.asked) < 4 {
			t.Errorf("got %v after %d attempts", err, len(node.asked))
		}
		for i := 1; i < len(node.asked); i++ {
			if gap := node.asked[i].Sub(node.asked[i-1]); gap < 2*time.Second || gap > 4*time.Second {
				t.Errorf("it asked again after %v", gap)
			}
		}
	})
}
