package sink

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

// feed is a node that answers each request with a page or an error.
type feed func() any

func (f feed) RoundTrip(*http.Request) (*http.Response, error) {
	answer, body := httptest.NewRecorder(), f()
	if problem, ok := body.(*api.Error); ok {
		answer.WriteHeader(problem.Code.Status())
	}
	err := json.NewEncoder(answer).Encode(body)
	return answer.Result(), err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openAt(t *testing.T, node feed) *Sink {
	s, err := Open(Config{
		Node:     client.New("127.0.0.1", client.WithRetryFor(0), client.WithHTTPClient(&http.Client{Transport: node})),
		Database: filepath.Join(t.TempDir(), "office.db"), Table: "docs",
	})
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	return s
}

func TestRowsSwapThoughTheFeedCannotEnd(t *testing.T) {
	berths := func(a, b string) []api.Change {
		return []api.Change{{Key: "a", Doc: []byte(`{"berth":` + a + `}`)}, {Key: "b", Doc: []byte(`{"berth":` + b + `}`)}}
	}
	answers := []any{
		api.Changes{Changes: berths("1", "2"), Next: "c1"},
		api.Changes{Changes: berths("2", "1"), Next: "c2", More: true},
		api.Errorf(api.CodeUnavailable, "at sea"),
	}
	s := openAt(t, func() (answer any) {
		answer, answers = answers[0], answers[1:]
		return answer
	})
	must(t, s.CatchUp(t.Context()))
	_, err := s.db.ExecContext(t.Context(), `CREATE UNIQUE INDEX one_each ON docs (doc ->> 'berth')`)
	must(t, err)
	if err := s.CatchUp(t.Context()); api.CodeOf(err) != api.CodeUnavailable {
		t.Errorf("it ended with %v", err)
	}
	var got string
	must(t, s.db.QueryRowContext(t.Context(), `SELECT group_concat(doc ->> 'berth' ORDER BY key) FROM docs`).Scan(&got))
	if got != "2,1" {
		t.Errorf("the berths are %s", got)
	}
}

func TestADeletedFileIsMadeAgain(t *testing.T) {
	for _, pattern := range []string{"", "*"} { // without its log, and with it
		s := openAt(t, func() any { return api.Changes{Changes: []api.Change{{Key: "a", Doc: []byte(`{}`)}}, Next: "c1"} })
		must(t, s.CatchUp(t.Context()))
		parts, err := filepath.Glob(s.cfg.Database + pattern)
		must(t, err)
		for _, part := range parts {
			must(t, os.Remove(part))
		}
		must(t, s.CatchUp(t.Context()))
		db, _, err := connect(s.cfg.Database)
		must(t, err)
		must(t, db.QueryRowContext(t.Context(), `SELECT key FROM docs`).Scan(new(string)))
		must(t, db.Close())
	}
}
