package httpapi_test

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/server/httpapi"
)

// updatedMeanwhile is a leaf whose view is old as a request begins, and current by the time that it has read.
type updatedMeanwhile struct {
	lateWrite
	httpapi.Leaf
}

func (updatedMeanwhile) TimeOfDay() time.Time           { return time.Now() }
func (updatedMeanwhile) AsOfKeys(front.Scope) time.Time { return time.Now().Add(-16 * time.Second) }

func (updatedMeanwhile) Get(_ context.Context, key string) (api.Doc, api.View, error) {
	view := api.View{Epoch: api.Epoch{Number: 1}}
	if key == "absent" {
		return api.Doc{}, view, api.Errorf(api.CodeNotFound, "none")
	}
	return api.Doc{Key: key, Doc: []byte("{}")}, view, nil
}

func TestAnAnswerIsStaleIfItsTimeIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := httpapi.New(updatedMeanwhile{}, httpapi.Options{Leaf: updatedMeanwhile{}})
		for key, want := range map[string]string{"shown": `"stale":true`, "absent": `"stale":true`, "late": `"status":503`} {
			w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "http://localhost/v1/docs/"+key, nil)
			r.Header.Set(api.HeaderAfter, "0000000000000001-1")
			if server.ServeHTTP(w, r); !strings.Contains(w.Body.String(), want) || w.Header().Get(api.HeaderAsOf) == "" {
				t.Errorf("%s: got %v %s", key, w.Header(), w.Body)
			}
		}
	})
}

func (u updatedMeanwhile) Scan(ctx context.Context, _ api.Query) (api.Page, error) {
	doc, view, err := u.Get(ctx, "shown")
	return api.Page{Docs: []api.Doc{doc}, View: view}, err
}

func TestAPagesDocumentsAreAsStaleAsThePage(t *testing.T) {
	w := httptest.NewRecorder()
	httpapi.New(updatedMeanwhile{}, httpapi.Options{Leaf: updatedMeanwhile{}}).ServeHTTP(w, httptest.NewRequest("GET", "http://localhost/v1/docs", nil))
	if strings.Count(w.Body.String(), `"stale":true`) != 2 {
		t.Errorf("got %s", w.Body)
	}
}
