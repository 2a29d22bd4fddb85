package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

func TestNoRefusalDeniesAnAttemptThatGotNoAnswer(t *testing.T) {
	t.Parallel()
	for _, code := range []api.Code{api.CodeHomeUnreachable, api.CodeHomeClosed, api.CodeUnauthorized, api.CodeForbidden, api.CodeOutsideShare} {
		var requests atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if requests.Add(1) == 2 { // on a connection that has been used, so net/http sends it again unasked
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(code.Status())
			_ = json.NewEncoder(w).Encode(api.Errorf(code, "no"))
		}))
		c := client.New(node.URL, client.WithRetryFor(time.Millisecond))
		for _, want := range []api.Code{code, api.CodeOutcomeUnknown} {
			if _, err := c.Increment(t.Context(), "stock", map[string]int{"n": -1}); api.CodeOf(err) != want {
				t.Errorf("got %v, and not %s", err, want)
			}
		}
		node.Close()
	}
}
