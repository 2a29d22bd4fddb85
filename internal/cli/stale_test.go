package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAListSaysOnceIfAnyOfItsPagesIsStale(t *testing.T) {
	t.Parallel()
	const pages = 3
	for firstStale := range pages + 1 {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			page := len(r.URL.Query().Get("after"))
			key, next := strings.Repeat("k", page+1), "null"
			if page+1 < pages {
				next = `"` + key + `"`
			}
			fmt.Fprintf(w, `{"docs":[{"key":%q,"doc":{}}],"next":%s,"stale":%v}`, key, next, page >= firstStale)
		}))
		defer node.Close()
		for _, command := range []string{"export", "scan", "conflicts"} {
			var notes strings.Builder
			code := Run(t.Context(), []string{command, "--url", node.URL}, nil, io.Discard, &notes)
			if code != exitOK || strings.Count(notes.String(), "Stale:") != min(1, pages-firstStale) {
				t.Errorf("%s, with %d fresh pages of %d: exit %d, and %q", command, firstStale, pages, code, &notes)
			}
		}
	}
}
