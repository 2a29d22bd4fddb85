package cases

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
)

const mebibyte = 1 << 20

func nested(levels int) string {
	return strings.Repeat(`{"a":`, levels) + "1" + strings.Repeat("}", levels)
}

func sized(bytes int) string { return `{"a":"` + strings.Repeat("x", bytes-len(`{"a":""}`)) + `"}` }

func batchOf(edits int) string {
	var all []object
	for i := range edits {
		all = append(all, object{"op": "put", "key": fmt.Sprintf("many/%04d", i), "doc": object{"i": i}})
	}
	return canonical(object{"edits": all})
}

func (t *tables) requests() {
	t.row("put, patch, increment and delete", func() {
		t.refused(t.holds(0, "a", "null"), 404, "not_found")
		w := t.ok(0, "PUT", "/v1/docs/a", `{"x":1,"in":{"y":[1,{"z":null}],"gone":2}}`)
		r := t.holds(0, "a", `{"x":1,"in":{"y":[1,{"z":null}],"gone":2}}`)
		t.expect(w.Change != "" && r.Version == w.Version && r.AnswerHeader["ETag"] == `"`+r.Version+`"` && !r.Final && r.Key == "a",
			"want one version, not yet final, from %v and %v", w.Call, r.Call)
		t.ok(0, "PATCH", "/v1/docs/a", `{"in":{"y":[2],"gone":null},"x":{"now":"an object"}}`)
		t.ok(0, "POST", "/v1/increment/a", `{"in":{"n":-5}}`)
		t.holds(0, "a", `{"x":{"now":"an object"},"in":{"y":[2],"n":-5}}`)
		t.ok(0, "PUT", "/v1/docs/a", `{"empty":{},"null":null}`)
		t.holds(0, "a", `{"empty":{},"null":null}`)
		t.ok(0, "DELETE", "/v1/docs/a", "")
		t.ok(0, "DELETE", "/v1/docs/a", "")
		t.holds(0, "a", "null")
		t.ok(0, "PATCH", "/v1/docs/a", `{"in":{"no":null}}`)
		t.holds(0, "a", `{"in":{}}`)
		t.ok(0, "POST", "/v1/increment/b", `{"n":9223372036854775807}`)
		t.holds(0, "b", `{"n":9223372036854775807}`)
	})
	t.row("keys, numbers and documents at their limits reach every node, and outlast a compaction", func() {
		docs := [][2]string{
			{"a//b/../c/", `{}`}, {"%C3%A5%20%3F%25%00", `{"":1,"a/b~":"\u0000é"}`}, {strings.Repeat("k", 1024), nested(64)}, {"big", sized(mebibyte)},
			{"digits", `{"a":1.10,"b":1e400,"c":123456789012345678901234567890,"d":-0,"e":[1.0]}`},
		}
		for _, doc := range docs {
			t.ok(0, "PUT", "/v1/docs/"+doc[0], doc[1])
		}
		t.compacted()
		t.converge()
		for _, doc := range docs {
			t.expect(t.holds(1, doc[0], doc[1]).Final, "want %.40s final", doc[0])
		}
		t.holds(1, "a%2F%2Fb%2F..%2Fc%2F", `{}`)
	})
	t.row("conditions", func() {
		old := t.ok(0, "PUT", "/v1/docs/c", `{"n":1}`, "If-None-Match", "*").Version
		t.ok(0, "PATCH", "/v1/docs/c", `{"n":2}`, "If-Match", `W/"`+old+`"`)
		for _, op := range []string{"put", "patch", "increment", "delete"} {
			method, path := route(op, "c")
			t.refused(t.ask(0, method, path, `{"n":9}`, "If-Match", old), 412, "precondition_failed")
			t.refused(t.ask(0, method, path, `{"n":9}`, "If-None-Match", "*"), 412, "precondition_failed")
			t.refused(t.ask(0, method, path+"-absent", `{"n":9}`, "If-Match", "*"), 412, "precondition_failed")
		}
		now := t.holds(0, "c", `{"n":2}`).Version
		t.compacted()
		t.converge()
		t.ok(1, "DELETE", "/v1/docs/c", "", "If-Match", `"`+old+`", "`+now+`"`)
	})
	t.row("a batch is all or nothing", func() {
		const first = `{"edits":[{"op":"put","key":"d","doc":{"s":"x"},"if_absent":true},`
		t.refused(t.ask(0, "POST", "/v1/batch", first+`{"op":"put","key":"b","doc":{},"if_absent":true}]}`), 412, "precondition_failed")
		t.refused(t.ask(0, "POST", "/v1/batch", first+`{"op":"increment","key":"d","doc":{"s":1}}]}`), 409, "not_a_counter")
		t.holds(0, "d", "null")
		t.ok(0, "POST", "/v1/batch", first+`{"op":"increment","key":"d","doc":{"n":1}}]}`)
		t.holds(0, "d", `{"s":"x","n":1}`)
		t.ok(0, "POST", "/v1/batch", batchOf(1000))
	})
	t.row("an Idempotency-Key holds across a compaction and a crash, for one request only", func() {
		once := func() reply { return t.ok(0, "POST", "/v1/increment/e", `{"n":1}`, "Idempotency-Key", "e") }
		first := once()
		t.compacted()
		node := t.swarm.Nodes()[0]
		node.Kill()
		t.must(node.Start(t.ctx))
		again := once()
		t.expect(again.Change == first.Change && again.Version == first.Version, "want %v as %v", again.Call, first.Call)
		t.refused(t.ask(0, "POST", "/v1/increment/e", `{"n":2}`, "Idempotency-Key", "e"), 422, "idempotency_mismatch")
		t.refused(t.ask(0, "POST", "/v1/increment/f", `{"n":1}`, "Idempotency-Key", "e"), 422, "idempotency_mismatch")
		t.holds(0, "e", `{"n":1}`)
		t.compacted()
	})
	t.row("status, epochs and the operator's pages", func() {
		t.converge()
		status, chain := t.ok(0, "GET", "/v1/status", ""), t.ok(0, "GET", "/v1/epochs", "").Epochs
		t.expect(status.State == "current" && len(status.Voters) == len(t.urls), "want all to vote in %v", status.Call)
		t.expect(len(chain) > 1 && status.Epoch != nil && chain[len(chain)-1].Hash == status.Epoch.Hash && chain[len(chain)-1].Parent == chain[len(chain)-2].Hash,
			"want the chain %v to end in the epoch of %v", chain, status.Call)
		for _, path := range []string{"/healthz", "/readyz", "/metrics", "/openapi.json", "/", "/v1/members"} {
			t.ok(0, "GET", path, "")
		}
	})
}

func (t *tables) badInput() {
	t.row("bad input gets its 4xx, and changes nothing", func() {
		t.converge()
		before := t.ok(0, "GET", "/v1/digest", "").Digest
		for _, bad := range []struct {
			status             int
			code               string
			method, path, body string
			header             []string
		}{
			{400, "bad_key", "PUT", "/v1/docs/", `{}`, nil},
			{400, "bad_key", "PUT", "/v1/docs/%FF", `{}`, nil},
			{400, "bad_key", "PUT", "/v1/docs/" + strings.Repeat("k", 1025), `{}`, nil},
			{400, "bad_document", "PUT", "/v1/docs/x", ``, nil},
			{400, "bad_document", "PUT", "/v1/docs/x", `{"a":`, nil},
			{400, "bad_document", "PUT", "/v1/docs/x", `{} {}`, nil},
			{400, "bad_document", "PUT", "/v1/docs/x", `[]`, nil},
			{400, "bad_document", "PUT", "/v1/docs/x", "{\"a\":\"\xff\"}", nil},
			{400, "bad_document", "PATCH", "/v1/docs/d", `null`, nil},
			{400, "bad_document", "PUT", "/v1/docs/x", nested(65), nil},
			{400, "bad_document", "PUT", "/v1/docs/x", `{"a":` + strings.Repeat("[", 64) + strings.Repeat("]", 64) + `}`, nil},
			{400, "bad_document", "POST", "/v1/increment/x", `{"n":1.5}`, nil},
			{400, "bad_document", "POST", "/v1/increment/x", `{"n":"1"}`, nil},
			{400, "bad_document", "POST", "/v1/increment/x", `{"n":9223372036854775808}`, nil},
			{409, "not_a_counter", "POST", "/v1/increment/d", `{"n":1,"s":1}`, nil},
			{409, "overflow", "POST", "/v1/increment/b", `{"n":1}`, nil},
			{413, "too_large", "PUT", "/v1/docs/x", sized(mebibyte + 1), nil},
			{413, "too_large", "PATCH", "/v1/docs/big", `{"more":"` + strings.Repeat("x", 1000) + `"}`, nil},
			{413, "too_large", "POST", "/v1/batch", batchOf(1001), nil},
			{400, "bad_request", "POST", "/v1/batch", `{"edits":[{"op":"put","key":"x","doc":{}},{"op":"mend","key":"x"}]}`, nil},
			{400, "bad_request", "POST", "/v1/batch", `{"edits":[{"op":"put","key":"x","doc":{},"if_absnet":true}]}`, nil},
			{400, "bad_request", "PUT", "/v1/docs/x", `{}`, []string{"Idempotency-Key", strings.Repeat("k", 256)}},
			{400, "bad_request", "GET", "/v1/docs?limit=0", ``, nil},
			{400, "bad_request", "GET", "/v1/docs?limit=1001", ``, nil},
			{400, "bad_request", "GET", "/v1/quarantine?limit=x", ``, nil},
			{403, "forbidden", "PUT", "/v1/docs/x", `{}`, []string{"Origin", "https://elsewhere.example"}},
			{403, "forbidden", "PUT", "/v1/docs/x", `{}`, []string{"Host", "elsewhere.example"}},
			{404, "not_found", "POST", "/v1/quarantine/none/retry", ``, nil},
			{404, "not_found", "DELETE", "/v1/quarantine/none", ``, nil},
			{404, "unknown_route", "GET", "/v1/nothing", ``, nil},
			{405, "method_not_allowed", "POST", "/v1/docs/x", `{}`, nil},
		} {
			t.refused(t.ask(0, bad.method, bad.path, bad.body, bad.header...), bad.status, bad.code)
		}
		t.expect(t.ok(0, "GET", "/v1/digest", "").Digest == before, "the digest has changed")
	})
}

func (t *tables) pages() {
	t.row("a scan lists each key once, in order", func() {
		t.compacted()
		t.ok(0, "DELETE", "/v1/docs/many/0007", "")
		t.ok(0, "PUT", "/v1/docs/many/0500+", "{}")
		var keys []string
		for _, doc := range t.list(0, "/v1/docs?prefix=many/&limit=7").Docs {
			keys = append(keys, doc.Key)
		}
		t.expect(slices.IsSorted(keys) && len(keys) == 1000 && len(slices.Compact(keys)) == 1000 && !slices.Contains(keys, "many/0007"), "wrong keys: %v", keys)
		t.expect(len(t.ok(0, "GET", "/v1/docs?prefix=many/", "").Docs) <= 100, "want at most 100 documents by default")
	})
}

// awaitEvent resumes a watch, and returns the first event that is not about the view or merely ready.
func (t *tables) awaitEvent(node int, lastID string) (found event) {
	ctx, cancel := context.WithTimeout(t.ctx, requestTimeout)
	defer cancel()
	t.stream(ctx, node, "prefix=watched/&docs=true", lastID, func(e event) bool {
		found = e
		return lastID != "" && (e.kind == "ready" || e.kind == "view")
	})
	return found
}

func (t *tables) watches() {
	t.row("a watch resumes with what it missed, or says reset", func() {
		ready := t.awaitEvent(1, "")
		t.expect(ready.kind == "ready", "want ready, not %+v", ready)
		t.ok(0, http.MethodPut, "/v1/docs/unwatched", `{}`)
		t.ok(0, http.MethodPut, "/v1/docs/watched/a", `{"n":1}`)
		t.compacted()
		t.converge()
		e := t.awaitEvent(1, ready.id)
		t.expect(slices.Equal(e.keys, []string{"watched/a"}) && len(e.data.Docs) == 1 && canonical(e.data.Docs[0].Value) == `{"n":1}`,
			"want the change to watched/a, not %+v", e)
		e = t.awaitEvent(2, ready.id)
		t.expect(e.kind == "reset", "want reset for another node's id, not %+v", e)
	})
}
