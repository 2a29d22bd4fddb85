package httpapi_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/server/token"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestAnEventSourceIsToldToTryAgainWhileTheNodeJoins(t *testing.T) {
	alpha := alone(t)
	alpha.Stop()
	beta := caller{t, alpha.Join("beta")}
	stream, err := io.ReadAll(beta.watch("", "Accept: text/event-stream").lines)
	if err != nil || !regexp.MustCompile(`^retry: 1000\n: .*"code":"joining".*\n\n$`).Match(stream) {
		t.Errorf("the stream is %q, %v", stream, err)
	}
	beta.do("GET /v1/watch?docs=maybe", "", "Accept: text/event-stream").refused(400, "bad_request")
	beta.do("GET /v1/docs", "", "Accept: text/event-stream").refused(503, "joining")
}

func TestJoiningThenAMember(t *testing.T) {
	alpha := alone(t)
	alpha.Stop()
	beta := caller{t, alpha.Join("beta")}
	beta.do("GET /healthz", "").is(200)
	beta.do("GET /openapi.json", "").is(200, `"openapi": "3.1.0"`)
	beta.do("GET /v1/status", "").is(200, `"node":"beta"`, `"state":"joining"`)
	for _, line := range []string{"GET /readyz", "GET /v1/docs/k", "PUT /v1/docs/k", "GET /v1/docs", "GET /v1/watch", "GET /v1/digest"} {
		beta.do(line, `{}`).refused(503, "joining").has("Retry-After", "1")
	}

	alpha.Start()
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.do("GET /readyz", "").is(200)
	beta.do("GET /v1/status?clock=full", "").is(200, `"state":"current"`, `"voters":["alpha"]`, `"applied":{`)
	beta.do("GET /v1/epochs", "").is(200, `"number":1`)
	listed := func(text string) {
		nodetest.Eventually(t, "the members show "+text, func() bool { return strings.Contains(alpha.do("GET /v1/members", "").body, text) })
	}
	listed(`"beta"`)
	alpha.do("POST /v1/members/alpha/vouch", "").is(200)
	alpha.do("POST /v1/members/beta/revoke?serial=0A:1F", "").is(200)
	alpha.do("POST /v1/members/beta/revoke", "").refused(400, "bad_request")
	alpha.do("DELETE /v1/members/alpha", "").refused(409, "conflict")
	alpha.do("DELETE /v1/members/beta", "").is(200)
	listed(`"removed":true`)
	alpha.do("GET /v1/backup", "").is(200)
}

func (c caller) restartWith(opts httpapi.Options) {
	c.Stop()
	c.Options = opts
	c.Start()
}

func TestWebPagesCannotReachAnAPIWithoutTokens(t *testing.T) {
	c := alone(t)
	for _, header := range []string{"Host: localhost:1", "Host: [::1]:1", "Origin: " + c.URL, "Sec-Fetch-Site: same-origin"} {
		c.do("PUT /v1/docs/k", `{}`, header).is(200)
	}
	for _, header := range []string{
		"Host: evil.example", "Host: localhost.evil.example", "Host: 10.0.0.1",
		"Origin: http://evil.example", "Origin: http://127.0.0.1:1", "Origin: null", "Sec-Fetch-Site: cross-site",
	} {
		c.do("PUT /v1/docs/k", `{}`, header).refused(403, "forbidden").has("Access-Control-Allow-Origin", "")
	}
	c.restartWith(httpapi.Options{LocalPages: true})
	c.do("PUT /v1/docs/k", `{}`, "Origin: http://localhost:5173", "Sec-Fetch-Site: cross-site").is(200).has("Access-Control-Allow-Origin", "http://localhost:5173")
	for _, origin := range []string{"http://localhost.evil.example", "null"} {
		c.do("PUT /v1/docs/k", `{}`, "Origin: "+origin).is(403)
	}
	c.restartWith(httpapi.Options{AnyHost: true})
	c.do("GET /v1/docs/k", "", "Host: depot.example").is(200)
	c.do("GET /v1/docs/k", "", "Host: depot.example", "Origin: http://evil.example").is(403)
}

func TestEveryRouteNeedsItsRole(t *testing.T) {
	c := alone(t)
	file := filepath.Join(t.TempDir(), "tokens")
	secrets := map[token.Role]string{token.None: "tl_guess"}
	for role := token.Read; role <= token.Admin; role++ {
		secrets[role], _ = token.Issue(file, "test", role)
	}
	tokens, err := token.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	page := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Type", "text/plain") })
	c.restartWith(httpapi.Options{Tokens: tokens, Metrics: page, Console: page})

	roles := router.Roles()
	roles["GET /debug/pprof/heap"], roles["GET /"] = "admin", "none"
	for route, name := range roles {
		need, _ := token.ParseRole(name)
		for have, secret := range secrets {
			// The bad parameter ends a watch, once it has been let in.
			got := c.do(route+"?docs=bad", `{}`, "Authorization: Bearer "+secret)
			switch {
			case have < need && have == token.None:
				got.refused(401, "unauthorized").has("WWW-Authenticate", "Bearer")
			case have < need:
				got.refused(403, "forbidden")
			case got.status == 401 || got.status == 403:
				t.Errorf("%s refused the %s role", route, have)
			}
		}
	}
	c.do("GET /v1/status?token="+secrets[token.Admin], "").is(401)
	c.do("GET /v1/watch?docs=bad&token="+secrets[token.Read], "").is(400)
	c.do("OPTIONS /v1/docs/k", "", "Origin: http://app.example").is(204).has("Access-Control-Allow-Origin", "*")
}

func TestRevokingATokenEndsItsWatch(t *testing.T) {
	file := filepath.Join(t.TempDir(), "tokens")
	reader, _ := token.Issue(file, "reader", token.Read)
	tokens, err := token.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	c := alone(t)
	c.restartWith(httpapi.Options{Tokens: tokens})
	events := c.watch("token=" + reader)

	os.Remove(file)
	writer, _ := token.Issue(file, "writer", token.Write)
	if err := tokens.Reload(); err != nil {
		t.Fatal(err)
	}
	c.do("PUT /v1/docs/secret", `{}`, "Authorization: Bearer "+writer).is(200)
	for {
		line, err := events.lines.ReadString('\n')
		if err == io.EOF {
			return
		} else if err != nil || strings.Contains(line, "secret") {
			t.Fatalf("the watch went on: %q, %v", line, err)
		}
	}
}

func TestADigestWithExpiredDocumentsDoesNotChangeWithTheTime(t *testing.T) {
	c := alone(t)
	digests := func() [2]string {
		return [2]string{c.do("GET /v1/digest", "").field("digest"), c.do("GET /v1/digest?expired=true", "").field("digest")}
	}
	empty := digests()
	c.do("PUT /v1/docs/session?ttl=1ms", `{}`).is(200)
	nodetest.Eventually(t, "it has expired", func() bool { return digests()[0] == empty[0] })
	if digests()[1] == empty[1] {
		t.Error("the digest that counts expired documents has lost it")
	}
}
