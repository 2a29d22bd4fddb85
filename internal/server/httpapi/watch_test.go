package httpapi_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// eventSource reads a watch strictly, as a browser would.
type eventSource struct {
	*testing.T
	lines *bufio.Reader
}

func (c caller) watch(query string, headers ...string) eventSource {
	c.Helper()
	resp, err := http.DefaultTransport.RoundTrip(c.request("GET /v1/watch?"+query, "", headers...))
	if err != nil || resp.Header.Get("Content-Type") != "text/event-stream" {
		c.Fatalf("watch: %v, %v", resp, err)
	}
	c.Cleanup(func() { resp.Body.Close() })
	return eventSource{c.T, bufio.NewReader(resp.Body)}
}

// expect requires the next event to be of a kind. Views may come at any time.
func (s eventSource) expect(kind api.EventType) api.Event {
	s.Helper()
	for fields := map[string]string{}; ; {
		line, err := s.lines.ReadString('\n')
		if err != nil {
			s.Fatal(err)
		}
		if name, value, ok := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); ok {
			fields[name] = value
			continue
		}
		if fields["data"] == "" {
			continue
		}
		var event api.Event
		var generic any
		for _, into := range []any{&event, &generic} {
			if err := json.Unmarshal([]byte(fields["data"]), into); err != nil {
				s.Fatal(err)
			}
		}
		if err := spec().Components.Schemas["Event"].Value.VisitJSON(generic); err != nil {
			s.Errorf("the event departs from its description: %v", err)
		}
		if fields["id"] != event.ID || fields["event"] != string(event.Type) {
			s.Errorf("the event's fields disagree with its data: %v", fields)
		}
		if event.Type == kind {
			return event
		}
		if event.Type != api.EventView {
			s.Fatalf("got %+v, want a %s event", event, kind)
		}
		clear(fields)
	}
}

func TestWatchResumesOrResets(t *testing.T) {
	c := alone(t)
	events := c.watch("prefix=crane/")
	events.expect(api.EventReady)
	c.do("PUT /v1/docs/dock/1", `{}`).is(200)
	c.do("PUT /v1/docs/crane/1", `{}`).is(200)
	first := events.expect(api.EventChange)
	c.do("PUT /v1/docs/crane/2", `{}`).is(200)
	events.expect(api.EventChange)
	c.do("POST /v1/epochs", "").is(200)
	for events.expect(api.EventView).Epoch.Number != 2 {
	}

	resumed := c.watch("prefix=crane/", "Last-Event-ID: "+first.ID)
	resumed.expect(api.EventReady)
	if keys := append(first.Keys, resumed.expect(api.EventChange).Keys...); !slices.Equal(keys, []string{"crane/1", "crane/2"}) {
		t.Errorf("keys before and after resuming: %q", keys)
	}
	c.Stop()
	c.Start()
	c.watch("last_event_id=" + first.ID).expect(api.EventReset)
}

func TestWatchSplitsLargeEventsWithoutAGap(t *testing.T) {
	c := alone(t)
	events := c.watch("docs=true")
	ready := events.expect(api.EventReady)
	doc := fmt.Sprintf(`{"text":%q}`, strings.Repeat("x", 300<<10))
	c.do("POST /v1/batch", `{"edits":[{"op":"put","key":"a","doc":`+doc+`},{"op":"put","key":"b","doc":`+doc+`}]}`).is(200)
	a, b := events.expect(api.EventChange), events.expect(api.EventChange)
	if len(a.Docs) != 1 || len(b.Docs) != 1 || string(b.Docs[0].Doc.Doc) != doc || b.Keys[0] != "b" {
		t.Fatalf("got %q with %d documents, then %q with %d", a.Keys, len(a.Docs), b.Keys, len(b.Docs))
	}
	if a.ID == b.ID || b.ID == ready.ID {
		t.Errorf("ids %s, %s, %s: only the last part may move the id on", ready.ID, a.ID, b.ID)
	}
}

func TestWatchShowsRemoteChangesAndQuarantine(t *testing.T) {
	t.Parallel()
	alpha, beta := nodetest.Raced(t)
	events := caller{t, alpha}.watch("prefix=dock/1&docs=true")
	events.expect(api.EventReady)
	remote := caller{t, beta}
	remote.do("PUT /v1/docs/dock/1", "{\"list\": [1,\n2]}").is(200)
	if got := events.expect(api.EventChange).Docs[0]; got.Deleted || len(got.Quarantined) != 1 {
		t.Errorf("after a put: %+v", got)
	}
	remote.do("DELETE /v1/docs/dock/1", "").is(200)
	if got := events.expect(api.EventChange).Docs[0]; !got.Deleted || got.Key != "dock/1" || len(got.Quarantined) != 1 {
		t.Errorf("after a delete: %+v", got)
	}
}

func TestExpiryIsShownAndWatched(t *testing.T) {
	c := alone(t)
	for _, bad := range []string{"PUT /v1/docs/k?ttl=5", "PUT /v1/docs/k?ttl=", "PATCH /v1/docs/k?ttl=-1s", "DELETE /v1/docs/k?ttl=5s"} {
		c.do(bad, `{}`).refused(400, "bad_request")
	}
	c.do("POST /v1/batch", `{"edits":[{"op":"put","key":"k","doc":{},"ttl":"1h"}]}`).is(200)
	c.do("GET /v1/docs/k", "").is(200, `"expires":"`)
	c.do("PATCH /v1/docs/k?ttl=never", `{}`).is(200)
	if body := c.do("GET /v1/docs/k", "").body; strings.Contains(body, "expires") {
		t.Errorf("the deadline stayed: %s", body)
	}

	// One deadline is in the snapshot before anybody watches, and one is written afterwards.
	c.do("PUT /v1/docs/hold/1?ttl=2s", `{}`).is(200)
	c.do("POST /v1/epochs", "").is(200)
	events := c.watch("prefix=hold/&docs=true")
	events.expect(api.EventReady)
	held := map[string]bool{"hold/1": c.do("GET /v1/docs/hold/1", "").status == 200, "hold/2": true}
	c.do("PUT /v1/docs/hold/2?ttl=500ms", `{}`).is(200)
	for held["hold/1"] || held["hold/2"] {
		for _, change := range events.expect(api.EventChange).Docs {
			held[change.Key] = !change.Deleted
		}
	}
	c.do("PUT /v1/docs/hold/1", `{}`, "If-None-Match: *").is(200)
}
