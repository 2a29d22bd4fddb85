package httpapi_test

import (
	"compress/gzip"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestQueriesIndexesAndChanges(t *testing.T) {
	c := alone(t)
	c.do("PUT /v1/docs/m/1", `{"ship":"Ada","tons":4}`).is(200)
	c.do("PUT /v1/docs/m/2", `{"ship":"Ada","tons":9}`).is(200)
	const query = `{"prefix":"m/","where":{"ship":"Ada","tons":{"$gt":5}},"fields":["tons"],"after":null}`
	c.do("POST /v1/query", query).is(200, `"docs":[{"key":"m/2","doc":{"tons":9},`, `"next":null`).has("Tideline-Epoch", "1")
	for _, bad := range []string{``, `{"selector":{}}`, `{"where":[]}`, `{"limit":0}`, `{"fields":[""]}`, `{}{}`} {
		c.do("POST /v1/query", bad).refused(400, "bad_request")
	}

	c.do("GET /v1/indexes/by-ship", "").refused(404, "not_found")
	c.do("PUT /v1/indexes/by-ship", `{"prefix":"m/"}`).refused(400, "bad_request")
	c.do("PUT /v1/indexes/a/b", `{"fields":["ship"]}`).refused(400, "bad_request")
	c.do("PUT /v1/indexes/by-ship", `{"prefix":"m/","fields":["ship"]}`).is(200, `"name":"by-ship"`)
	nodetest.Eventually(t, "the index is ready", func() bool { return c.do("GET /v1/indexes/by-ship", "").field("state") == "ready" })
	c.do("POST /v1/query", query).is(200, `"docs":[{"key":"m/2","doc":{"tons":9},`, `"index":"by-ship"`)
	c.do("DELETE /v1/indexes/by-ship", "").is(200)
	c.do("GET /v1/indexes", "").is(200, `"indexes":[]`)

	cursor := ""
	readTo := func(piece string) {
		nodetest.Eventually(t, "the feed has "+piece, func() bool {
			page := c.do("GET /v1/changes?since="+cursor, "").is(200)
			cursor = page.field("next")
			return strings.Contains(page.body, piece)
		})
	}
	readTo(`{"key":"m/2","doc":{"ship":"Ada","tons":9}}]`)
	c.do("DELETE /v1/docs/m/1", "").is(200)
	readTo(`"changes":[{"key":"m/1","deleted":true,"for_good":true}]`)
	c.do("GET /v1/changes?since=c1-A-B-0-0-0-0", "").refused(410, "cursor_gone")
}

func TestPagesAreGzippedOnRequest(t *testing.T) {
	c := alone(t)
	text := strings.Repeat("cargo ", 1000)
	c.do("PUT /v1/docs/k", `{"text":"`+text+`"}`).is(200)
	c.do("POST /v1/query", `{}`, "Accept-Encoding: gzip;q=0").is(200, text).has("Content-Encoding", "")
	resp, err := http.DefaultTransport.RoundTrip(c.request("POST /v1/query", `{}`, "Accept-Encoding: br, gzip"))
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	unzipped, err := gzip.NewReader(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	if body, err := io.ReadAll(unzipped); err != nil || !strings.Contains(string(body), text) {
		t.Errorf("got %.100s, %v", body, err)
	}
}

func TestLiveQuery(t *testing.T) {
	c := alone(t)
	c.do("PUT /v1/docs/m/1", `{"held":true,"ship":"Ada"}`).is(200)
	c.do("PUT /v1/docs/m/2", `{"held":false,"ship":"Bea"}`).is(200)
	query := "prefix=m/&fields=ship&where=" + url.QueryEscape(`{"held":true}`)
	events := c.watch(query)
	next := func(key, doc string, unmatched bool) api.Event {
		t.Helper()
		event := events.expect(api.EventChange)
		if got := event.Docs; len(got) != 1 || got[0].Key != key || string(got[0].Doc.Doc) != doc || got[0].Unmatched != unmatched {
			t.Fatalf("got %+v, want %s %s", got, key, doc)
		}
		return event
	}
	events.expect(api.EventReady)
	next("m/1", `{"ship":"Ada"}`, false)
	c.do("PATCH /v1/docs/m/2", `{"ship":"Cia"}`).is(200) // it never matched, so this is no news
	c.do("PATCH /v1/docs/m/1", `{"held":false}`).is(200)
	next("m/1", "null", true)
	c.do("PATCH /v1/docs/m/2", `{"held":true}`).is(200)
	last := next("m/2", `{"ship":"Cia"}`, false)

	events = c.watch(query, "Last-Event-ID: "+last.ID)
	events.expect(api.EventReset)
	next("m/2", `{"ship":"Cia"}`, false)
	c.do("GET /v1/watch?where=1", "").refused(400, "bad_request")
}

func TestADocumentsCreationOutlastsItsEditsAndEpochs(t *testing.T) {
	c := alone(t)
	created := func() (when string) {
		nodetest.Eventually(t, "the feed has the hold", func() (found bool) {
			_, when, found = strings.Cut(c.do("GET /v1/changes?dated=true", "").is(200, `"time":"`).body, `"created":"`)
			return found
		})
		when, _, _ = strings.Cut(when, `"`)
		return when
	}
	c.do("POST /v1/batch", `{"edits":[{"op":"put","key":"hold","doc":{},"ttl":"1h","if_absent":true}]}`).is(200)
	first := created()
	for _, step := range [][2]string{{"PUT /v1/docs/hold?ttl=1h", `{"n":1}`}, {"POST /v1/epochs"}, {"PATCH /v1/docs/hold?ttl=2h", `{}`}, {"POST /v1/epochs"}} {
		if c.do(step[0], step[1]).is(200); created() != first {
			t.Errorf("after %s it was created at %s, and not at %s", step[0], created(), first)
		}
	}
}
