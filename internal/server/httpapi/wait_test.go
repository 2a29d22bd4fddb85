package httpapi_test

import (
	"testing"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestCopiesAndSessions(t *testing.T) {
	t.Parallel()
	a, b, c := nodetest.Three(t)
	alpha, beta, gamma := caller{t, a}, caller{t, b}, caller{t, c}
	alpha.do("PUT /v1/docs/k?copies=3&wait=1m", `{"n":1}`).is(200, `"copies":3`)
	gamma.do("GET /v1/docs/k", "").is(200, `{"n":1}`)
	for _, bad := range []string{"copies=0", "copies=x", "copies=2&wait=5", "copies=2&wait=1h"} {
		alpha.do("DELETE /v1/docs/k?"+bad, "").refused(400, "bad_request")
	}

	gamma.Stop()
	alpha.do("PATCH /v1/docs/k?copies=2&wait=1m", `{"n":2}`).is(200, `"copies":2`)
	change := alpha.do("PATCH /v1/docs/k?copies=3&wait=100ms", `{"n":3}`).is(202).field("change")
	beta.do("GET /v1/docs/k?wait=1m", "", "Tideline-After: "+change).is(200, `{"n":3}`)
	alpha.do("POST /v1/epochs", "").is(200)

	// Gamma can learn of that write only by a rejoin.
	alpha.Stop()
	beta.Stop()
	gamma.Start()
	gamma.do("GET /v1/docs/k", "").is(200, `{"n":1}`)
	gamma.do("GET /v1/docs/k?wait=50ms", "", "Tideline-After: "+change).refused(503, "unavailable")
	gamma.do("GET /v1/docs/k", "", "Tideline-After: yesterday").refused(400, "bad_request")
	gamma.do("PUT /v1/docs/j?copies=2&wait=50ms", `{}`, "Idempotency-Key: one").is(202, `"copies":1`)
	alpha.Start()
	gamma.do("POST /v1/query?wait=1m", `{"prefix":"k"}`, "Tideline-After: "+change).is(200, `{"n":3}`)
	gamma.do("PUT /v1/docs/j?copies=2&wait=1m", `{}`, "Idempotency-Key: one").is(200, `"copies":2`)
}
