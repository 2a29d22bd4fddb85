package httpapi_test

import (
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestASettlementWithTermsThatItCannotKeepChangesNothing(t *testing.T) {
	_, beta := nodetest.Raced(t)
	c := caller{t, beta}
	page, err := beta.Client.QuarantinePage(t.Context(), api.Query{})
	if err != nil || len(page.Entries) != 2 {
		t.Fatalf("the quarantine is %+v, %v", page, err)
	}
	entry := "/v1/quarantine/" + page.Entries[0].ID
	for _, line := range []string{"POST " + entry + "/retry", "DELETE " + entry, "POST /v1/quarantine/retry?prefix=dock/", "POST /v1/quarantine/discard?prefix=dock/"} {
		c.do(line, "", `If-Match: "0000000000000001"`).refused(400, "bad_request")
		c.do(line, `{"node":"gamma"}`).refused(400, "bad_request")
	}
	c.do("GET /v1/quarantine/counts", "").is(200, `"total":2`)
	c.do("POST "+entry+"/retry", "{}").is(200)
}

func TestNoChangeIgnoresAHeaderThatBindsIt(t *testing.T) {
	c := alone(t)
	placeholder := regexp.MustCompile(`\{.*\}`)
	for path, item := range spec().Paths.Map() {
		for method, op := range item.Operations() {
			if method == http.MethodGet || path == "/v1/query" || path == "/v1/totals" {
				continue
			}
			for _, name := range []string{"If-Match", "If-None-Match", "If-Unmodified-Since", "Content-Range", "Idempotency-Key"} {
				got := c.do(method+" "+placeholder.ReplaceAllString(path, "x"), "{}", name+": *")
				refused := got.status == 400 && (strings.Contains(got.body, "header "+name) || strings.Contains(got.body, "if_match"))
				described := slices.ContainsFunc(op.Parameters, func(p *openapi3.ParameterRef) bool { return p.Value.Name == name })
				if refused == described {
					t.Errorf("%s %s with %s (described: %v) answered %d %s", method, path, name, described, got.status, got.body)
				}
			}
		}
	}
}

func TestAMisspeltSwitchIsNotTakenForOff(t *testing.T) {
	c := alone(t)
	for _, line := range []string{
		"DELETE /v1/members/x?unlisted=1", "DELETE /v1/members/x?force", "GET /v1/status?confirm=True", "GET /v1/status?clock=all",
		"POST /v1/quarantine/discard?prefix=a&all=yes", "POST /v1/quarantine/x/retry?bulk=1",
	} {
		c.do(line, "").is(400, "or left out")
	}
}

func TestATokenMayReadMoreThanItWritesAndBeForOneDepot(t *testing.T) {
	c := alone(t)
	issue := func(name, limits string) string {
		return "Authorization: Bearer " + c.do("POST /v1/tokens", `{"name":"`+name+`","role":"write",`+limits+`}`).is(200).field("secret")
	}
	gate := issue("gate", `"write_prefixes":["gate/"],"depot":"alpha"`)
	c.do("PUT /v1/docs/crane/7", `{}`).is(200)
	c.do("GET /v1/docs", "", gate).is(200, "crane/7")
	c.do("PUT /v1/docs/gate/1", `{}`, gate).is(200)
	c.do("DELETE /v1/docs/crane/7", "", gate).refused(403, "forbidden")
	c.do("POST /v1/batch", `{"edits":[{"op":"delete","key":"gate/1"},{"op":"delete","key":"crane/7"}]}`, gate).refused(403, "forbidden")
	c.do("POST /v1/quarantine/discard?all=true", "", gate).refused(403, "forbidden")
	c.do("GET /v1/docs/gate/1", "", issue("elsewhere", `"depot":"beta"`)).is(401)
	c.do("GET /v1/tokens", "").is(200, `"role":"write","write_prefixes":["gate/"],"depot":"alpha"`)
	for _, limits := range []string{`"write_prefixes":null`, `"write_prefixes":[]`, `"depot":""`, `"prefixes":["a/"],"write_prefixes":["b/"]`} {
		c.do("POST /v1/tokens", `{"name":"bad","role":"write",`+limits+`}`).refused(400, "bad_request")
	}
}

func TestNoPrefixesAreNotEveryKey(t *testing.T) {
	c := alone(t)
	c.do("POST /v1/tokens", `{"name":"unset","role":"write","prefixes":null}`).refused(400, "bad_request")
	if token, err := c.Client.IssueToken(t.Context(), api.Token{Name: "tenant", Role: "write", Prefixes: []string{}}); api.CodeOf(err) != api.CodeBadRequest {
		t.Errorf("the Go client got %+v, %v", token, err)
	}
}
