package httpapi_test

import (
	"context"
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
	switch scope.Key {
	case "":
		time.Sleep(time.Second)
	case "late":
		time.Sleep(wait)
		return api.Errorf(api.CodeUnavailable, "it has not shown")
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
