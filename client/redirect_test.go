package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestARedirectedWriteIsMadeOrFails(t *testing.T) {
	t.Parallel()
	d, ctx, ok := nodetest.Found(t), t.Context(), check(t)
	for status, follows := range map[int]bool{301: false, 302: false, 303: false, 307: true, 308: true} {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, d.URL+r.URL.RequestURI(), status)
		}))
		t.Cleanup(proxy.Close)
		for _, c := range []*client.Client{client.New(proxy.URL), client.New(proxy.URL, client.WithHTTPClient(proxy.Client()))} {
			ok(d.Client.Put(ctx, "k", json.RawMessage(`{"ship":"Ada"}`)))
			_, refusal := c.Put(ctx, "k", json.RawMessage(`{"ship":"Bea"}`))
			doc, _, err := c.Get(ctx, "k")
			ok(nil, err)
			if made := string(doc.Doc) == `{"ship":"Bea"}`; made != follows || made != (refusal == nil) {
				t.Errorf("after a %d the put got %v, and the document is %s", status, refusal, doc.Doc)
			}
		}
	}
}
