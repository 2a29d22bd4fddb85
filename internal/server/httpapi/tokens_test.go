package httpapi_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestSwarmWideTokenIsHeldToItsPrefixes(t *testing.T) {
	t.Parallel()
	a, b := nodetest.Raced(t)
	alpha, beta := caller{t, a}, caller{t, b}
	var quarantined api.QuarantinePage
	if err := json.Unmarshal([]byte(alpha.do("GET /v1/quarantine", "").body), &quarantined); err != nil {
		t.Fatal(err)
	}
	for _, bad := range []string{`{"name":"x"}`, `{"role":"read"}`, `{"name":"x","role":"admin","prefixes":["a"]}`, `{"name":"x","role":"read","prefixes":[]}`} {
		alpha.do("POST /v1/tokens", bad).refused(400, "bad_request")
	}
	const wanted = `{"name":"gate","role":"write","prefixes":["crane/","dock/1"]}`
	secret := alpha.do("POST /v1/tokens", wanted).is(200).field("secret")
	bearer := "Authorization: Bearer " + secret
	alpha.do("POST /v1/tokens", wanted).refused(409, "conflict")
	alpha.do("GET /v1/tokens", "").is(200, `{"tokens":[`+wanted+`]}`)
	nodetest.Eventually(t, "the token spreads", func() bool { return strings.Contains(beta.do("GET /v1/tokens", "").body, "gate") })
	beta.restartWith(httpapi.Options{Tokens: token.NoFile()})
	beta.do("GET /v1/status", "").is(401)

	for _, allowed := range [][2]string{
		{"PUT /v1/docs/crane/2", `{}`}, {"GET /v1/docs?prefix=crane/2"}, {"GET /v1/changes?prefix=crane/"}, {"GET /v1/status"},
		{"POST /v1/query", `{"prefix":"crane/"}`}, {"POST /v1/batch", `{"edits":[{"op":"delete","key":"crane/2"}]}`},
		{"DELETE /v1/quarantine/" + quarantined.Entries[0].ID}, {"POST /v1/totals", `{"prefix":"crane/"}`},
	} {
		beta.do(allowed[0], allowed[1], bearer).is(200)
	}
	for _, refused := range [][2]string{
		{"GET /v1/docs?prefix=crane"}, {"POST /v1/query", `{}`}, {"DELETE /v1/quarantine/" + quarantined.Entries[1].ID},
		{"POST /v1/batch", `{"edits":[{"op":"delete","key":"crane/1"},{"op":"delete","key":"dock/2"}]}`},
	} {
		beta.do(refused[0], refused[1], bearer).refused(403, "forbidden")
	}
	for route, role := range router.Roles() {
		showsNoKeys := role == "none" || route == "GET /v1/status" || route == "GET /v1/epochs" || route == "GET /metrics"
		showsOwnKeys := strings.HasPrefix(route, "GET /v1/rules") // see TestATokenSeesOnlyTheRulesAndViolationsOfItsKeys
		if !showsNoKeys && !showsOwnKeys && !strings.HasSuffix(route, "/batch") {
			beta.do(route, `{}`, bearer).refused(403, "forbidden")
		}
	}

	alpha.do("DELETE /v1/tokens/gate", "").is(200)
	alpha.do("GET /v1/docs/crane/1", "", bearer).is(401)
	alpha.do("DELETE /v1/tokens/gate", "").is(404)
	nodetest.Eventually(t, "the other depot refuses the token", func() bool { return beta.do("GET /v1/docs/crane/1", "", bearer).status == 401 })
}
