package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// request sends "METHOD path body", with headers as names and values in turn. The answer is its status, and then its body.
func (f *fleet) request(n *swarm.Node, line string, headers ...string) string {
	f.t.Helper()
	words := strings.SplitN(line+" ", " ", 3)
	r, err := http.NewRequestWithContext(f.ctx, words[0], n.URL+words[1], strings.NewReader(strings.TrimSpace(words[2])))
	f.must(err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	answer, err := http.DefaultClient.Do(r)
	f.must(err)
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	f.must(err)
	return fmt.Sprintf("%d %s", answer.StatusCode, body)
}

func TestAPartialLeafHasItsKeysAndNoOthers(t *testing.T) {
	f := newFleet(t, 3)
	ctx, depots, redisAddr := f.ctx, f.Depots(), nodetest.FreeAddr(t)
	for _, key := range []string{"ship/ada/1", "port/oslo", "ship/bo/1"} {
		f.command(depots[1], "put "+key+` {"status":"idle"}`, 0, "ok")
	}
	f.request(depots[1], `PUT /v1/indexes/status {"prefix":"ship/","fields":["/status"]}`)
	f.must(swarm.Converge(ctx, depots))
	f.compact(depots...)
	ship, err := f.AddLeafWith(ctx, strings.Fields("--leaf --read ship/ada/ --read port/ --write ship/ada/"), "--redis", redisAddr)
	f.must(err)
	expect := func(status, holds, line string, headers ...string) {
		t.Helper()
		if got := f.request(ship, line, headers...); !strings.HasPrefix(got, status) || !strings.Contains(got, holds) || status == "200" && strings.Contains(got, "ship/bo") {
			t.Fatalf("%s: got %s, want %s with %s", line, got, status, holds)
		}
	}

	for _, line := range []string{"GET /v1/docs/ship/ada/1", "GET /v1/docs", "GET /v1/changes?prefix=ship/", `POST /v1/query {"prefix":"ship/"}`} {
		expect("200", "ship/ada/1", line)
	}
	expect("200", `"status"`, "GET /v1/indexes")
	for _, line := range []string{
		"GET /v1/docs/ship/bo/1", "GET /v1/docs?prefix=ship/bo/", "GET /v1/watch?prefix=x", "GET /v1/changes?prefix=x", `POST /v1/query {"prefix":"x"}`,
		"PUT /v1/docs/port/oslo {}", "PUT /v1/docs/@home/depot-1/x {}", "GET /v1/backup", "GET /v1/quarantine?reason=superseded", "DELETE /v1/indexes/status",
		`POST /v1/batch {"edits":[{"op":"delete","key":"ship/ada/1"},{"op":"delete","key":"x"}]}`, `POST /v1/tokens {"name":"mine","role":"admin"}`, "GET /v1/tokens",
	} {
		expect("403", "outside_share", line)
	}
	f.command(ship, "get ship/bo/1", 6, "outside_share")
	f.command(ship, "status", 0, `["port/" "ship/ada/"]`)
	c := redis.NewClient(&redis.Options{Addr: redisAddr, MaxRetries: -1, ReadTimeout: patience})
	defer c.Close()
	f.must(c.HIncrBy(ctx, "ship/ada/1", "n", 1).Err())
	for _, err := range []error{c.HGetAll(ctx, "ship/bo/1").Err(), c.HIncrBy(ctx, "port/oslo", "n", 1).Err(), c.Scan(ctx, 0, "x*", 10).Err()} {
		if !redis.HasErrorPrefix(err, "NOPERM") {
			t.Errorf("Redis says %v", err)
		}
	}

	expect("200", "change", `PUT /v1/docs/ship/ada/berth {"n":7}`, "If-None-Match", "*")
	expect("200", `{"n":7}`, "GET /v1/docs/ship/ada/berth")
	expect("412", "precondition_failed", "PUT /v1/docs/ship/ada/berth {}", "If-None-Match", "*")
	elsewhere, err := depots[2].Client.Put(ctx, "ship/bo/2", map[string]int{})
	f.must(err)
	expect("200", "idle", "GET /v1/docs/port/oslo?wait=30s", api.HeaderAfter, elsewhere.Change)
	for event, err := range ship.Client.Watch(ctx, client.WatchOptions{}) {
		if f.must(err); event.Type == api.EventReady {
			f.request(depots[1], `POST /v1/batch {"edits":[{"op":"put","key":"port/bergen","doc":{}},{"op":"put","key":"x","doc":{}}]}`)
		} else if event.Type == api.EventChange {
			if len(event.Keys) != 1 || event.Keys[0] != "port/bergen" {
				t.Errorf("a watch names %q", event.Keys)
			}
			break
		}
	}

	f.Cut(ship)
	ship.Kill()
	f.must(f.Enroll(ctx, ship.Name, strings.Fields("--leaf --read ship/ada/ --read tide/ --write ship/ada/")...))
	f.must(ship.Start(ctx))
	expect("503", "unavailable", "PUT /v1/docs/ship/ada/tug {}", "If-None-Match", "*")
	expect("503", "joining", "GET /v1/docs/tide/1")
	expect("200", "change", `PATCH /v1/docs/ship/ada/1 {"status":"at sea"}`)
	f.command(depots[0], "delete ship/ada/1", 0, "ok")
	f.command(depots[0], `put tide/1 {}`, 0, "ok")
	f.compact(depots...)
	f.compact(depots...)
	f.Heal(ship)
	var doc api.Doc
	f.must(swarm.Until(ctx, f.Nodes(), func(ctx context.Context) error {
		_, _, err := depots[0].Client.Get(ctx, "ship/ada/1")
		if got := f.request(ship, "GET /v1/docs/tide/1"); !strings.HasPrefix(got, "200") || f.status(ship).Stale || f.status(ship).Unshared.Changes > 0 {
			return fmt.Errorf("the leaf says %s, and a depot %v", got, err)
		}
		doc, _, _ = ship.Client.Get(ctx, "ship/ada/1") // which is not found
		return nil
	}))
	if len(doc.Quarantined) != 1 {
		t.Fatalf("the edit that raced a delete is not listed: %+v", doc)
	}
	expect("200", "change", "POST /v1/quarantine/"+doc.Quarantined[0]+"/retry")
	expect("200", "at sea", "GET /v1/docs/ship/ada/1")
	if alarms := f.status(ship).Alarms; len(alarms) > 0 {
		t.Errorf("the leaf has alarms: %q", alarms)
	}
	f.must(ship.Stop(ctx))
}
