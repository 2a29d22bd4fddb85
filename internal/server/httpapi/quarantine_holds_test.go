package httpapi_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// rivalHolds has two depots race in every way, and returns what each key must show after a retry by filter.
func rivalHolds(t *testing.T) (alpha, beta caller, want map[string]string) {
	alpha = alone(t)
	for _, key := range []string{"field", "beside", "stock", "again", "gone"} {
		alpha.do("PUT /v1/docs/"+key, `{"n":1}`).is(200)
	}
	beta = caller{t, alpha.Join("beta")}
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	beta.Stop()
	alpha.do("PUT /v1/docs/key", `{"ship":"Ada"}`, "If-None-Match: *").is(200)
	alpha.do("PUT /v1/docs/plain", `{"ship":"Ada"}`).is(200)
	alpha.do("PATCH /v1/docs/field", `{"crane":{"ship":"Ada"}}`, "If-Match: *").is(200)
	alpha.do("PATCH /v1/docs/beside", `{"ship":"Ada"}`, "If-Match: *").is(200)
	alpha.do("POST /v1/increment/stock", `{"n":-1}`, "If-Match: *").is(200)
	alpha.do("DELETE /v1/docs/again", "").is(200)
	alpha.do("PUT /v1/docs/again", `{"ship":"Ada"}`, "If-None-Match: *").is(200)
	alpha.do("DELETE /v1/docs/gone", "").is(200)
	alpha.Stop()
	beta.Start()
	beta.do("POST /v1/batch", `{"edits":[{"op":"put","key":"key","doc":{"ship":"Bea"},"if_absent":true},{"op":"patch","key":"beside","doc":{"note":"Bea"}}]}`).is(200)
	beta.do("PUT /v1/docs/plain", `{"ship":"Bea"}`, "If-None-Match: *").is(200)
	beta.do("PATCH /v1/docs/field", `{"crane":null}`, "If-Match: *").is(200)
	beta.do("POST /v1/increment/stock", `{"n":-1}`, "If-Match: *").is(200)
	beta.do("PATCH /v1/docs/again", `{"ship":"Bea"}`).is(200)
	beta.do("PATCH /v1/docs/gone", `{"ship":"Bea"}`).is(200)
	alpha.Start()
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	return alpha, beta, map[string]string{
		"key": `{"ship":"Ada"}`, "plain": `{"ship":"Bea"}`, "field": `{"crane":{"ship":"Ada"},"n":1}`, "stock": `{"n":0}`, "again": `{"ship":"Ada"}`,
		"beside": `{"n":1,"note":"Bea","ship":"Ada"}`, "gone": `{"ship":"Bea"}`,
	}
}

func wantOutcome(t *testing.T, outcome api.Settled, err error, settled int, refused ...string) {
	t.Helper()
	var keys []string
	for _, r := range outcome.Refused {
		keys = append(keys, r.Key)
	}
	if slices.Sort(keys); err != nil || outcome.Settled != settled || !slices.Equal(keys, refused) {
		t.Fatalf("got %+v and %v; want %d settled, and %q refused", outcome, err, settled, refused)
	}
	if outcome.Epoch.Hash == "" {
		t.Fatalf("%+v names no view", outcome)
	}
}

func TestARetryByFilterTakesNoHoldFromItsWinner(t *testing.T) {
	for name, final := range map[string]bool{"provisional": false, "final": true} {
		t.Run(name, func(t *testing.T) {
			alpha, _, want := rivalHolds(t)
			if final {
				alpha.do("POST /v1/epochs", "").is(200)
			}
			all, held := client.QuarantineFilter{}, []string{"again", "field", "key", "plain", "stock"}
			outcome, err := alpha.Client.PreviewRetry(t.Context(), all)
			wantOutcome(t, outcome, err, 2, held...)
			outcome, err = alpha.Client.PreviewDiscard(t.Context(), all)
			wantOutcome(t, outcome, err, 7)
			alpha.do("POST /v1/quarantine/retry?prefix=gone&dry_run=true", "").is(200, `"settled":1,"dry_run":true`)
			alpha.do("POST /v1/quarantine/retry?prefix=gone&dry_run=1", "").is(400)
			alpha.do("GET /v1/quarantine/counts", "").is(200, `"total":7`)
			alpha.do("GET /v1/docs/gone", "").is(404)

			outcome, err = alpha.Client.RetryWhere(t.Context(), all)
			wantOutcome(t, outcome, err, 2, held...)
			for _, key := range slices.Sorted(maps.Keys(want)) {
				alpha.do("GET /v1/docs/"+key, "").is(200, want[key])
			}

			alpha.do("DELETE /v1/docs/key", "", "If-Match: *").is(200)
			outcome, err = alpha.Client.RetryWhere(t.Context(), client.QuarantineFilter{Prefix: "key"})
			wantOutcome(t, outcome, err, 1)
			alpha.do("GET /v1/docs/key", "").is(200, `{"ship":"Bea"}`)
		})
	}
}

func TestSupersededValuesAreNotRestoredInBulkOverAClaim(t *testing.T) {
	alpha := alone(t)
	alpha.do("PUT /v1/docs/claimed", `{}`).is(200)
	alpha.do("PUT /v1/docs/patched", `{}`, "If-None-Match: *").is(200)
	beta := caller{t, alpha.Join("beta")}
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	alpha.Stop()
	beta.do("PATCH /v1/docs/claimed", `{"ship":"Bea"}`).is(200)
	beta.do("PATCH /v1/docs/patched", `{"ship":"Bea"}`).is(200)
	beta.Stop()
	alpha.Start()
	alpha.do("PATCH /v1/docs/claimed", `{"ship":"Ada"}`, "If-Match: *").is(200)
	alpha.do("PATCH /v1/docs/patched", `{"ship":"Ada"}`).is(200)
	beta.Start()
	nodetest.Converge(t, alpha.Depot, beta.Depot)
	alpha.do("POST /v1/epochs", "").is(200)
	filter := client.QuarantineFilter{Reason: api.ReasonSuperseded}
	nodetest.Eventually(t, "beta lists its values", func() bool {
		counts, _ := beta.Client.CountQuarantine(t.Context(), filter)
		return counts.Total == 2
	})

	outcome, err := beta.Client.PreviewRetry(t.Context(), filter)
	wantOutcome(t, outcome, err, 1, "claimed")
	beta.do("GET /v1/docs/patched", "").is(200, `"doc":{"ship":"Ada"}`)
	outcome, err = beta.Client.RetryWhere(t.Context(), filter)
	wantOutcome(t, outcome, err, 1, "claimed")
	beta.do("GET /v1/docs/patched", "").is(200, `"doc":{"ship":"Bea"}`)
	beta.do("GET /v1/docs/claimed", "").is(200, `"doc":{"ship":"Ada"}`)
}
