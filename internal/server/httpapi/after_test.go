package httpapi_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// lateWrite is a node at which a change arrives after a second, and never shows under the key "late".
type lateWrite struct{ writer }

func (lateWrite) AwaitChange(_ context.Context, _ string, scope front.Scope, wait time.Duration) error {
	for _, part := range scope.Parts() {
		switch part.Key {
		case "":
			time.Sleep(time.Second)
		case "late":
			time.Sleep(wait)
			return api.Errorf(api.CodeUnavailable, "it has not shown")
		}
	}
	return nil
}

func (lateWrite) Retry(context.Context, string, string) (api.Receipt, error) {
	return api.Receipt{}, nil
}

func (lateWrite) Discard(context.Context, string, string) (api.Receipt, error) {
	return api.Receipt{}, nil
}

func TestEveryWriteWaitsUntilItsKeysShowTheWritesThatItFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := httpapi.New(lateWrite{writer{write: func() {}}}, httpapi.Options{})
		for key, want := range map[string]int{"late": http.StatusServiceUnavailable, "shown": http.StatusOK} {
			entry := "/v1/quarantine/" + view.QuarantineID{Key: key}.String()
			for _, request := range [][3]string{
				{"PUT", "/v1/docs/" + key, `{}`},
				{"POST", "/v1/batch", `{"edits": [{"op": "delete", "key": "other"}, {"op": "delete", "key": "` + key + `"}]}`},
				{"POST", entry + "/retry"},
				{"DELETE", entry},
			} {
				w, r := httptest.NewRecorder(), httptest.NewRequest(request[0], "http://localhost"+request[1], strings.NewReader(request[2]))
				r.Header.Set(api.HeaderAfter, "0000000000000001-1")
				began := time.Now()
				if server.ServeHTTP(w, r); w.Code != want || time.Since(began) > api.DefaultWait {
					t.Errorf("%v got %d after %v, want %d: %s", request, w.Code, time.Since(began), want, w.Body)
				}
			}
		}
	})
}

// countedWaits counts the times that a node is asked to look for changes.
type countedWaits struct {
	writer
	calls *int
}

func (c countedWaits) AwaitChange(context.Context, string, front.Scope, time.Duration) error {
	*c.calls++
	return nil
}

func TestABatchLooksForAllTheWritesThatItFollowsAtOnce(t *testing.T) {
	var calls int
	var edits, changes []string
	for i := range 100 {
		edits, changes = append(edits, fmt.Sprintf(`{"op": "delete", "key": "%d"}`, i)), append(changes, fmt.Sprintf("%016x-1", i+1))
	}
	w, r := httptest.NewRecorder(), httptest.NewRequest("POST", "http://localhost/v1/batch", strings.NewReader(`{"edits": [`+strings.Join(edits, ",")+`]}`))
	r.Header.Set(api.HeaderAfter, strings.Join(changes, ", "))
	httpapi.New(countedWaits{writer{write: func() {}}, &calls}, httpapi.Options{}).ServeHTTP(w, r)
	if w.Code != http.StatusOK || calls > 2 {
		t.Errorf("it got %d after %d waits", w.Code, calls)
	}
}
