package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestStatusWaitsUntilNothingExistsOnlyThere(t *testing.T) {
	t.Parallel()
	backlog := api.Unshared{Changes: 20_000, Seconds: 3600}
	busy := api.Unshared{Changes: 3, Seconds: 0.001} // its clients go on writing, so the count never falls to zero
	answers := []api.Unshared{backlog, backlog, {Superseded: 5, Lists: []string{"oslo"}}, {Lists: []string{"bergen"}}, busy}
	var asked, confirmations atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		unshared := answers[min(int(asked.Add(1)), len(answers))-1]
		unshared.Confirmed = r.URL.Query().Get("confirm") == "true" && confirmations.Add(1) > 1
		_ = json.NewEncoder(w).Encode(api.Status{State: api.StateCurrent, View: api.View{Epoch: api.Epoch{Number: 2, Hash: "0123456789abcdef"}}, Unshared: unshared})
	}))
	defer node.Close()
	shell{T: t}.run("status --wait --url "+node.URL, exitOK, "3 changes")
	// The word of where the lists are is a change too, so one more answer must follow the first in which they are safe.
	if asked.Load()-confirmations.Load() <= int64(len(answers)) {
		t.Errorf("it returned after %d answers", asked.Load())
	}
	if confirmations.Load() != 2 {
		t.Errorf("it asked for %d confirmations, of which the second is the first to be given", confirmations.Load())
	}
}

// A busy depot's oldest change seems as old as the request, if nothing else has asked for its status meanwhile.
func TestOneSlowConfirmationIsEnough(t *testing.T) {
	asked := time.Now().Add(-time.Minute)
	h := handover{since: asked.Add(-2 * time.Second), seemsDone: true}
	if !h.done(api.Status{State: api.StateCurrent, Unshared: api.Unshared{Changes: 3, Seconds: 60, Confirmed: true}}, asked) {
		t.Error("it asks for another")
	}
}

func TestStatusWaitsForANodeThatCannotYetCheckItsToken(t *testing.T) {
	t.Parallel()
	refusals := []api.Code{api.CodeJoining, api.CodeRepairing}
	var asked atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if turn := int(asked.Add(1)-1) / 20; turn < len(refusals) { // more often than a client tries again by itself
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(map[string]any{"status": http.StatusServiceUnavailable, "code": refusals[turn], "detail": "not yet"})
			return
		}
		_ = json.NewEncoder(w).Encode(api.Status{State: api.StateCurrent, View: api.View{Epoch: api.Epoch{Number: 2, Hash: "0123456789abcdef"}}, Unshared: api.Unshared{Alone: true}})
	}))
	defer node.Close()
	shell{T: t}.run("status --wait --url "+node.URL, exitOK, "current")
}
