package httpapi_test

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func alone(t *testing.T) caller {
	t.Parallel()
	return caller{t, nodetest.Found(t)}
}

func TestDocumentsLifecycle(t *testing.T) {
	c := alone(t)
	c.do("GET /v1/docs/crane/7", "").refused(404, "not_found").
		is(404, `"epoch":{"number":1,`, `"stale":`, `"quarantined":[]`).has("Tideline-Epoch", "1")

	const doc = `{"big":123456789012345678901234567890,"html":"<&>","price":1.50}`
	version := c.do("PUT /v1/docs/crane/7", doc).is(200).field("version")
	c.do("GET /v1/docs/crane/7", "").is(200, doc, `"conflicts":{}`, `"quarantined":[]`, `"final":false`).has("ETag", `"`+version+`"`)
	c.do("HEAD /v1/docs/crane/7", "").is(200).has("ETag", `"`+version+`"`)

	c.do("PATCH /v1/docs/crane/7", "{\"big\": null,\n \"html\": null, \"at\": {\"bay\": 4}}").is(200)
	c.do("POST /v1/increment/crane/7", `{"moves":2}`).is(200)
	c.do("POST /v1/increment/crane/7", `{"moves":3}`).is(200)
	c.do("POST /v1/epochs", "").is(200, `"number":2`)
	c.do("GET /v1/docs/crane/7", "").is(200, `{"at":{"bay":4},"moves":5,"price":1.50}`, `"final":true`).has("Tideline-Epoch", "2")

	c.do("DELETE /v1/docs/crane/7", "").is(200)
	c.do("DELETE /v1/docs/crane/7", "").is(200)
	c.do("GET /v1/docs/crane/7", "").is(404)
}

func TestKeysAreTheRawRestOfThePath(t *testing.T) {
	c := alone(t)
	for path, key := range map[string]string{
		"a//b": "a//b", "a/../c": "a/../c", "..": "..", ".": ".", "/d/": "/d/", "e%2Ff": "e/f", "g%252F": "g%2F",
		"h+i%20j%3F": "h+i j?", "%C3%A9%22%00": "é\"\x00", strings.Repeat("k", 1024): strings.Repeat("k", 1024),
	} {
		c.do("PUT /v1/docs/"+path, `{}`).is(200)
		if got := c.do("GET /v1/docs/"+url.PathEscape(key), "").is(200).field("key"); got != key {
			t.Errorf("%s wrote %q, want %q", path, got, key)
		}
	}
}

func TestConditions(t *testing.T) {
	c := alone(t)
	c.do("PUT /v1/docs/k", `{}`, "If-Match: *").refused(412, "precondition_failed").has("Tideline-Epoch", "1")
	first := c.do("PUT /v1/docs/k", `{}`, "If-None-Match: *").is(200).field("version")
	c.do("PUT /v1/docs/k", `{}`, "If-None-Match: *").is(412)
	version := first
	for _, form := range []string{`V`, `"V"`, `W/"V"`, `"other", "V"`, `*`} {
		version = c.do("POST /v1/increment/k", `{"n":1}`, "If-Match: "+strings.Replace(form, "V", version, 1)).is(200).field("version")
	}
	c.do("PATCH /v1/docs/k", `{"n":0}`, "If-Match: "+first).is(412)
	c.do("DELETE /v1/docs/k", "", "If-Match: "+first).is(412)
	c.do("POST /v1/batch", `{"edits":[{"op":"put","key":"new","doc":{}},{"op":"delete","key":"k","if_absent":true}]}`).is(412)
	c.do("GET /v1/docs/new", "").is(404)
	c.do("GET /v1/docs/k", "").is(200, `{"n":5}`)
	c.do("POST /v1/batch", `{"edits":[{"op":"put","key":"new","doc":{}},{"op":"delete","key":"k","if_match":"`+version+`"}]}`).is(200)
	c.do("GET /v1/docs", "").is(200, `"docs":[{"key":"new"`)
}

func TestConditionalReads(t *testing.T) {
	c := alone(t)
	first := c.do("PUT /v1/docs/k", `{"n":1}`).is(200).field("version")
	c.do("GET /v1/docs/k", "", `If-None-Match: "other", W/"`+first+`"`).is(304).has("Tideline-Final", "false").has("Etag", `"`+first+`"`)
	c.do("GET /v1/docs/k", "", "If-Match: "+first).is(200, `{"n":1}`)
	c.do("PATCH /v1/docs/k?ttl=1h", `{}`).is(200)
	c.do("GET /v1/docs/k", "", "If-None-Match: "+first).is(200, `"expires"`)
	c.do("GET /v1/docs/k", "", "If-Match: "+first).refused(412, "precondition_failed")
	c.do("GET /v1/docs/gone", "", "If-Match: "+first).is(404)
}

func TestIdempotencyKeySurvivesARestart(t *testing.T) {
	c := alone(t)
	change := c.do("POST /v1/increment/k", `{"n":1}`, "Idempotency-Key: one").is(200).field("change")
	c.Stop()
	c.Start()
	c.do("POST /v1/increment/k", `{"n":1}`, "Idempotency-Key: one").is(200, change)
	c.do("POST /v1/increment/k", `{"n":2}`, "Idempotency-Key: one").refused(422, "idempotency_mismatch")
	c.do("GET /v1/docs/k", "").is(200, `{"n":1}`)
}

func TestScanPages(t *testing.T) {
	c := alone(t)
	c.do("GET /v1/docs", "").is(200, `"docs":[]`, `"next":null`)
	for _, key := range []string{"b/3", "a/1", "b/1", "c/1", "b/2"} {
		c.do("PUT /v1/docs/"+key, `{}`).is(200)
	}
	var keys []string
	for after := new(""); after != nil; {
		var page api.Page
		if err := json.Unmarshal([]byte(c.do("GET /v1/docs?prefix=b/&limit=2&after="+*after, "").is(200).body), &page); err != nil {
			t.Fatal(err)
		}
		for _, doc := range page.Docs {
			keys = append(keys, doc.Key)
		}
		keys, after = append(keys, "|"), page.Next
	}
	if got := strings.Join(keys, " "); got != "b/1 b/2 | b/3 |" {
		t.Errorf("pages: %s", got)
	}
}

func TestBadInputIsRefusedAndChangesNothing(t *testing.T) {
	c := alone(t)
	c.do("PUT /v1/docs/k", `{"text":"x"}`).is(200)
	c.do("POST /v1/increment/k", `{"n":9223372036854775807}`).is(200)
	before := c.do("GET /v1/digest", "").field("digest")
	const put = `{"op":"put","key":"k","doc":{}}`
	for _, bad := range []struct {
		line, body, header string
		status             int
		code               string
	}{
		{"GET /v2/docs", "", "", 404, "unknown_route"},
		{"POST /v1/docs/k", `{}`, "", 405, "method_not_allowed"},
		{"GET /v1/docs?limit=0", "", "", 400, "bad_request"},
		{"GET /v1/docs?perfix=a", "", "", 400, "bad_request"},
		{"GET /v1/docs?prefix=a&prefix=b", "", "", 400, "bad_request"},
		{"PUT /v1/docs/k?expire=5", `{}`, "", 400, "bad_request"},
		{"GET /v1/quarantine?reason=bored", "", "", 400, "bad_request"},
		{"POST /v1/quarantine/discard", "", "", 400, "bad_request"},
		{"GET /v1/conflicts?limit=1001", "", "", 400, "bad_request"},
		{"GET /v1/quarantine?limit=x", "", "", 400, "bad_request"},
		{"GET /v1/docs?prefix=%zz", "", "", 400, "bad_request"},
		{"GET /v1/docs?prefix=%ff", "", "", 400, "bad_request"},
		{"GET /v1/watch?docs=maybe", "", "", 400, "bad_request"},
		{"GET /v1/docs/%ffroster", "", "", 400, "bad_key"},
		{"PUT /v1/docs/", `{}`, "", 400, "bad_key"},
		{"PUT /v1/docs/%ff", `{}`, "", 400, "bad_key"},
		{"PUT /v1/docs/" + strings.Repeat("k", 1025), `{}`, "", 400, "bad_key"},
		{"PUT /v1/docs/k", ``, "", 400, "bad_document"},
		{"PUT /v1/docs/k", `[]`, "", 400, "bad_document"},
		{"PUT /v1/docs/k", `{}{}`, "", 400, "bad_document"},
		{"PUT /v1/docs/k", "{\"a\":\"\xff\"}", "", 400, "bad_document"},
		{"PATCH /v1/docs/k", `{"a":`, "", 400, "bad_document"},
		{"PUT /v1/docs/k", strings.Repeat(`{"a":`, 65) + "1" + strings.Repeat("}", 65), "", 400, "bad_document"},
		{"PUT /v1/docs/k", `{"a":"` + strings.Repeat("x", 1<<20) + `"}`, "", 413, "too_large"},
		{"POST /v1/increment/k", `{"n":1.5}`, "", 400, "bad_document"},
		{"POST /v1/increment/k", `{"text":1}`, "", 409, "not_a_counter"},
		{"POST /v1/increment/k", `{"n":1}`, "", 409, "overflow"},
		{"PUT /v1/docs/k", `{}`, `If-Match: ""`, 400, "bad_request"},
		{"PUT /v1/docs/k", `{}`, `If-None-Match: "v"`, 400, "bad_request"},
		{"PUT /v1/docs/k", `{}`, "Idempotency-Key: " + strings.Repeat("x", 256), 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[]}`, "", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[` + put + `]}`, "If-Match: *", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[{"op":"put","key":"k","doc":{},"ifmatch":"v"}]}`, "", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[{"op":"put","key":"k","doc":{},"if_match":""}]}`, "", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[{"op":"put","key":"k","doc":{},"if_match":null}]}`, "", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[{"op":"put","key":"k","doc":{},"if_absent":null}]}`, "", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[{"op":"put","key":"k","doc":{},"ttl":""}]}`, "", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[{"op":"put","key":"k","doc":{},"ttl":null}]}`, "", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[{"op":"put","key":"\ud800","doc":{}}]}`, "", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[` + put + `,{"op":"move","key":"k"}]}`, "", 400, "bad_request"},
		{"POST /v1/batch", `{"edits":[` + put + `,{"op":"put","key":"j"}]}`, "", 400, "bad_document"},
		{"POST /v1/batch", `{"edits":[` + strings.Repeat(put+",", 1000) + put + `]}`, "", 413, "too_large"},
		{"POST /v1/quarantine/nothing/retry", "", "", 404, "not_found"},
		{"DELETE /v1/members/nobody", "", "", 404, "not_found"},
	} {
		c.do(bad.line, bad.body, strings.FieldsFunc(bad.header, func(r rune) bool { return r == '\n' })...).refused(bad.status, bad.code)
	}
	c.do("GET /v1/digest", "").is(200, before)
}

func TestConflictsAndQuarantine(t *testing.T) {
	t.Parallel()
	alpha, _ := nodetest.Raced(t)
	c := caller{t, alpha}
	const conflict = `"conflicts":{"/status":[{"value":"held","node":"alpha","time":"`
	c.do("GET /v1/docs/crane/1", "").is(200, `{"status":"down"}`, conflict)
	c.do("GET /v1/conflicts", "").is(200, `"key":"crane/1"`, conflict)

	c.do("GET /v1/members/beta/writes?outcome=overwrote", "").is(200, `"value":"held","node":"alpha"`, `"fate":"conflict","by":"beta"`)
	c.do("GET /v1/members/beta/writes", "").refused(400, "bad_request")
	c.do("GET /v1/members/nobody/writes?outcome=kept", "").refused(404, "not_found")
	c.do("GET /v1/quarantine?reason=superseded&node=nobody", "").refused(404, "not_found")

	var page api.QuarantinePage
	list := c.do("GET /v1/quarantine", "").is(200, `"key":"dock/1","reason":"deleted","doc":{"ship":"Ada"},"node":"beta"`)
	if err := json.Unmarshal([]byte(list.body), &page); err != nil || len(page.Entries) != 2 {
		t.Fatalf("quarantine: %s, %v", list.body, err)
	}
	kept, dropped := page.Entries[0], page.Entries[1]
	next := c.do("GET /v1/quarantine?limit=1", "").is(200, kept.ID).field("next")
	c.do("GET /v1/quarantine?limit=1&after="+url.QueryEscape(next), "").is(200, dropped.ID)
	c.do("GET /v1/docs/"+kept.Key, "").is(404, `"quarantined":["`+kept.ID+`"]`)

	c.do("POST /v1/quarantine/"+kept.ID+"/retry", "").is(200)
	c.do("DELETE /v1/quarantine/"+dropped.ID, "").is(200)
	c.do("GET /v1/docs/"+kept.Key, "").is(200, `{"ship":"Ada"}`)
	c.do("GET /v1/docs/"+dropped.Key, "").is(404, `"quarantined":[]`)
	c.do("GET /v1/quarantine", "").is(200, `"entries":[]`)
}
