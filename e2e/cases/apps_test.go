package cases

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"
)

// applications tries what an application may ask for beyond plain reads and writes.
func (t *tables) applications() {
	last := len(t.urls) - 1
	away := t.swarm.Nodes()[last]

	t.row("a write with two copies outlives its own depot's disk", func() {
		t.ok(last, http.MethodPut, "/v1/docs/copied?copies=2&wait=1m", `{"n":1}`)
		t.must(errors.Join(away.Wipe(), away.Start(t.ctx)))
		t.converge()
		t.holds(0, "copied", `{"n":1}`)
		t.compacted()
		t.converge()
	})

	t.row("a depot that is cut off claims no copies, and no other shows its write", func() {
		t.swarm.Cut(away)
		alone := t.ask(last, http.MethodPut, "/v1/docs/alone?copies=2&wait=300ms", `{"n":1}`)
		t.expect(alone.Status == http.StatusAccepted, "want 202 from %v", alone.Call)
		t.refused(t.ask(0, http.MethodGet, "/v1/docs/alone?wait=300ms", "", "Tideline-After", alone.Change), http.StatusServiceUnavailable, "unavailable")
		t.compacted()
		t.swarm.Heal(away)
		t.ok(0, http.MethodGet, "/v1/docs/alone?wait=1m", "", "Tideline-After", alone.Change)
		t.converge()
	})

	t.row("a hold expires at every depot, and can then be claimed", func() {
		t.ok(0, http.MethodPut, "/v1/docs/hold/long?ttl=1h", `{"by":0}`, "If-None-Match", "*")
		t.ok(0, http.MethodPut, "/v1/docs/hold/brief?ttl=1s", `{"by":0}`, "If-None-Match", "*")
		expires := time.Now().Add(time.Second)
		t.compacted()
		time.Sleep(time.Until(expires)) // digests that are taken on both sides of a deadline differ
		t.converge()
		for node := range t.urls {
			t.holds(node, "hold/brief", "null")
		}
		t.refused(t.ask(last, http.MethodPut, "/v1/docs/hold/long", `{}`, "If-None-Match", "*"), http.StatusPreconditionFailed, "precondition_failed")
		t.ok(last, http.MethodPut, "/v1/docs/hold/brief", `{"by":2}`, "If-None-Match", "*")
		t.compacted()
		t.converge()
		t.holds(0, "hold/brief", `{"by":2}`)
	})

	t.row("a token for a prefix holds at every depot, until it is revoked at any", func() {
		var issued struct{ Secret string }
		t.must(json.Unmarshal(t.ok(0, http.MethodPost, "/v1/tokens", `{"name":"gate","role":"read","prefixes":["hold/"]}`).Call.Answer, &issued))
		awaitStatus := func(node int, path string, status int) {
			t.must(until(t.ctx, convergeWithin, func() error {
				if r := t.ask(node, http.MethodGet, path, "", "Authorization", "Bearer "+issued.Secret); r.Status != status {
					return errors.New(r.String())
				}
				return nil
			}))
		}
		awaitStatus(last, "/v1/docs/hold/long", http.StatusOK)
		awaitStatus(last, "/v1/docs/copied", http.StatusForbidden)
		t.ok(last, http.MethodDelete, "/v1/tokens/gate", "")
		awaitStatus(0, "/v1/docs/hold/long", http.StatusUnauthorized)
	})
}
