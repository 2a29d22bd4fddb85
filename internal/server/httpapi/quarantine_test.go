package httpapi_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// batchOf makes one edit of each key that a format gives for 0 to count-1.
func batchOf(op api.Op, format string, count int, doc string) string {
	var batch api.Batch
	for i := range count {
		batch.Edits = append(batch.Edits, api.Edit{Op: op, Key: fmt.Sprintf(format, i), Doc: json.RawMessage(doc)})
	}
	text, _ := json.Marshal(batch)
	return string(text)
}

func TestQuarantineIsCountedAndSettledByFilter(t *testing.T) {
	alpha := alone(t)
	editAll := func(c caller, op api.Op, doc string) {
		c.do("POST /v1/batch", batchOf(op, "dock/north/%d", 900, doc)).is(200)
		c.do("POST /v1/batch", batchOf(op, "dock/south/%d", 700, doc)).is(200)
	}
	editAll(alpha, api.Put, `{}`)
	beta := caller{t, alpha.Join("beta")}
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.Stop()
	editAll(alpha, api.Delete, `{}`)
	alpha.do("PUT /v1/docs/slot", `{"ship":"Ada"}`, "If-None-Match: *").is(200)
	alpha.Stop()
	beta.Start()
	editAll(beta, api.Patch, `{"ship":"Bea"}`)
	beta.do("PUT /v1/docs/slot", `{"ship":"Bea"}`, "If-None-Match: *").is(200)
	alpha.Start()
	nodetest.Converge(t, alpha.Depot, beta.Depot)

	alpha.do("GET /v1/quarantine/counts", "").is(200, `"total":1601`, `{"deleted":1600,"lost-claim":1}`, `{"beta":1601}`, `{"":1,"dock/":1600}`)
	alpha.do("GET /v1/quarantine/counts?prefix=dock/", "").is(200, `{"dock/north/":900,"dock/south/":700}`)
	alpha.do("GET /v1/quarantine/counts?node=alpha", "").is(200, `"total":0`)
	alpha.do("GET /v1/quarantine/counts?reason=lost-claim", "").is(200, `"total":1,`)
	next := alpha.do("GET /v1/quarantine?reason=deleted&limit=1", "").is(200, `"dock/north/0"`).field("next")
	alpha.do("GET /v1/quarantine?reason=deleted&limit=1&after="+next, "").is(200, `"dock/north/1"`)

	alpha.do("POST /v1/quarantine/discard?prefix=dock/south/&limit=100", "").is(200, `"settled":100,"refused":[]`)
	outcome, err := alpha.Client.RetryWhere(t.Context(), client.QuarantineFilter{Reason: api.ReasonDeleted})
	if err != nil || outcome.Settled != 1500 {
		t.Fatalf("retried %+v, %v; want 1500", outcome, err)
	}
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.do("GET /v1/quarantine/counts", "").is(200, `"by_reason":{"lost-claim":1}`)
	beta.do("GET /v1/docs/dock/north/899", "").is(200, `{"ship":"Bea"}`)
	beta.do("GET /v1/docs/dock/south/0", "").is(404)
}

func TestReadListsOnlyAFewQuarantineIDs(t *testing.T) {
	alpha := alone(t)
	beta := caller{t, alpha.Join("beta")}
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.Stop()
	alpha.do("PUT /v1/docs/slot", `{}`).is(200)
	alpha.Stop()
	// Each start is a new writer, and each writer's held-back values are an entry.
	beta.Start()
	alpha.Start()
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.Stop()
	alpha.do("DELETE /v1/docs/slot", "").is(200)
	alpha.Stop()
	for i := range api.MaxListedQuarantine + 3 {
		beta.Start()
		beta.do("PATCH /v1/docs/slot", fmt.Sprintf(`{"f%d":1}`, i)).is(200)
		beta.Stop()
	}
	beta.Start()
	alpha.Start()
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	body := alpha.do("GET /v1/docs/slot", "").is(404, `"more_quarantined":3`).body
	if got := strings.Count(body, `","q`); got >= api.MaxListedQuarantine {
		t.Errorf("too many ids: %s", body)
	}
}

func TestARetryByFilterDoesNoHarm(t *testing.T) {
	alpha := alone(t)
	alpha.do("POST /v1/batch", batchOf(api.Put, "dock/%d", 2, `{}`)).is(200)
	beta, gamma := caller{t, alpha.Join("beta")}, caller{t, alpha.Join("gamma")}
	converge := func() {
		nodetest.Converge(t, alpha.Depot, beta.Depot)
		nodetest.Converge(t, alpha.Depot, gamma.Depot)
	}
	converge()
	beta.Stop()
	gamma.Stop()
	alpha.do("DELETE /v1/docs/dock/0", "").is(200)
	alpha.do("PATCH /v1/docs/dock/1", `{"ship":"Ada"}`, "If-Match: *").is(200)
	alpha.do("PUT /v1/docs/hold", `{"ship":"Ada"}`, "If-None-Match: *").is(200)
	alpha.Stop()
	beta.Start()
	beta.do("DELETE /v1/docs/dock/1", "", "If-Match: *").is(200)
	beta.do("PUT /v1/docs/hold?ttl=1h", `{"note":"draft"}`, "If-None-Match: *").is(200)
	beta.do("PATCH /v1/docs/dock/0", `{"ship":"older","bay":4}`).is(200)
	beta.Stop()
	gamma.Start()
	gamma.do("PATCH /v1/docs/dock/0", `{"ship":"newer"}`).is(200)
	alpha.Start()
	beta.Start()
	converge()

	alpha.do("GET /v1/quarantine?prefix=hold", "").is(200, `"ttl":"1h0m0s"`)
	var listed api.QuarantinePage
	if err := json.Unmarshal([]byte(alpha.do("GET /v1/quarantine?node=gamma", "").is(200).body), &listed); err != nil {
		t.Fatal(err)
	}
	newest := listed.Entries[0]
	alpha.do("POST /v1/quarantine/"+newest.ID+"/retry?bulk=yes", "").is(400)
	alpha.do("POST /v1/quarantine/"+newest.ID+"/retry?bulk=true", "").is(200)
	alpha.do("POST /v1/quarantine/retry?node=beta", "").is(200, `"settled":1`, `"key":"dock/1","code":"conflict"`, `"key":"hold","code":"conflict"`)
	alpha.do("GET /v1/docs/hold", "").is(200, `{"ship":"Ada"}`)
	if err := json.Unmarshal([]byte(alpha.do("GET /v1/quarantine?prefix=hold", "").is(200).body), &listed); err != nil {
		t.Fatal(err)
	}
	alpha.do("POST /v1/quarantine/"+listed.Entries[0].ID+"/retry", "").is(200)
	alpha.do("GET /v1/docs/dock/0", "").is(200, `{"bay":4,"ship":"newer"}`)
	alpha.do("GET /v1/docs/dock/1", "").is(200, `{"ship":"Ada"}`)
	if hold := alpha.do("GET /v1/docs/hold", "").is(200, `"draft"`).body; strings.Contains(hold, "expires") {
		t.Errorf("the retry gave a deadline to %s", hold)
	}
	alpha.do("GET /v1/quarantine", "").is(200, `"deletes":true`)
}

func TestARetryOfSupersededValuesEndsItsPageOnlyWithAKey(t *testing.T) {
	alpha := alone(t)
	alpha.do("PUT /v1/docs/a", `{"ship":"the winner"}`).is(200)
	alpha.do("PUT /v1/docs/b", `{"ship":"the winner"}`).is(200)
	var values []segment.Value
	now := time.Now().UnixMilli()
	time.Sleep(10 * time.Millisecond) // the values are newer than their documents, and older than their retries
	for i, age := range []int64{3, 0, 5, 1, 4, 2} {
		for _, key := range []string{"a", "b"} {
			value := fmt.Sprintf(`"%d old"`, age)
			values = append(values, segment.Value{Key: key, Field: "/ship", Value: value, Change: nodetest.Change(1, i+1), Time: now + 6 - age})
		}
	}
	nodetest.Supersede(t, alpha.Node, values...)
	var outcome api.Settled
	first := alpha.do("POST /v1/quarantine/retry?reason=superseded&limit=2", "").is(200, `"settled":6`)
	if err := json.Unmarshal([]byte(first.body), &outcome); err != nil || outcome.Next == nil {
		t.Fatalf("%s: %v", first.body, err)
	}
	alpha.do("POST /v1/quarantine/retry?reason=superseded&limit=2&after="+url.QueryEscape(*outcome.Next), "").is(200, `"settled":6`)
	alpha.do("GET /v1/docs/a", "").is(200, `{"ship":"0 old"}`)
	alpha.do("GET /v1/docs/b", "").is(200, `{"ship":"0 old"}`)
}

func TestLapsedValuesAreListedOnlyOnRequestAndAreRetriedNewestFirst(t *testing.T) {
	alpha := alone(t)
	for _, ship := range []string{"Ada", "Bea"} {
		alpha.do("PUT /v1/docs/hold/1?ttl=1ms", `{"ship":"`+ship+`"}`).is(200)
		time.Sleep(2 * time.Millisecond)
	}
	// The newest has a ttl that outlasts the test.
	newest := crdt.Lapsed{Doc: []byte(`{"ship":"Cleo"}`), Change: nodetest.Change(1, 1), Time: time.Now().UnixMilli(), TTL: time.Hour.Milliseconds()}
	if err := alpha.Node.Lists().Lapsed.List("alpha", []segment.Value{lapsed.ValueOf("hold/1", newest, true)}); err != nil {
		t.Fatal(err)
	}
	alpha.do("PUT /v1/docs/other?ttl=1ms", `{}`).is(200)
	time.Sleep(2 * time.Millisecond)
	alpha.do("GET /v1/quarantine?reason=lapsed&prefix=hold/", "").is(200, `"reason":"lapsed"`, `"final":false`, `"ttl":"1ms"`, `"expired":"`)
	alpha.do("POST /v1/epochs", "").is(200)
	alpha.do("GET /v1/quarantine?reason=lapsed&prefix=hold/", "").is(200, `"final":true`)
	alpha.do("GET /v1/quarantine/counts?reason=lapsed", "").is(200, `"total":4`)
	alpha.do("GET /v1/quarantine/counts", "").is(200, `"total":0`)
	alpha.do("GET /v1/quarantine?reason=lapsed&node=nobody", "").is(404)

	alpha.do("PUT /v1/docs/hold/1", `{"berth":4}`).is(200)
	alpha.do("POST /v1/quarantine/retry?reason=lapsed&prefix=hold/&limit=1", "").is(200, `"settled":0`, `other values by now`)
	alpha.do("DELETE /v1/docs/hold/1", "").is(200)
	alpha.do("POST /v1/quarantine/retry?reason=lapsed&prefix=hold/&limit=1&dry_run=true", "").is(200, `"settled":3`)
	alpha.do("POST /v1/quarantine/retry?reason=lapsed&prefix=hold/&limit=1", "").is(200, `"settled":1`, `other values by now`)
	alpha.do("GET /v1/docs/hold/1", "").is(200, `{"ship":"Cleo"}`)
	alpha.do("POST /v1/quarantine/discard?reason=lapsed", "").is(200, `"settled":3`)
	alpha.do("GET /v1/quarantine?reason=lapsed", "").is(200, `"entries":[]`)
}
