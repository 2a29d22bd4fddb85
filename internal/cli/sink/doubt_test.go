package sink

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

// feed is a node that gives each request the page of the moment.
type feed func() api.Changes

func (f feed) RoundTrip(*http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	err := json.NewEncoder(answer).Encode(f())
	return answer.Result(), err
}

func TestARowOutlastsADeleteThatMayBeUndone(t *testing.T) {
	const never = time.Hour
	for name, story := range map[string]struct {
		forGood                  bool
		staleAt, renewedAt, took time.Duration
		notes                    int
	}{
		"for good":             {forGood: true, staleAt: 0, renewedAt: never},
		"expired":              {staleAt: never, renewedAt: never, took: doubtFor},
		"renewed meanwhile":    {staleAt: never, renewedAt: 43 * time.Second, took: 43 * time.Second, notes: 1},
		"cut off unawares":     {staleAt: 28 * time.Second, renewedAt: never, took: 28 * time.Second, notes: 1},
		"stale, with no marks": {staleAt: 0, renewedAt: never, notes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				must := func(err error) {
					t.Helper()
					if err != nil {
						t.Fatal(err)
					}
				}
				began, serial := time.Now(), 0
				hold := []api.Change{{Key: "crane", Doc: []byte(`{}`)}}
				news := hold
				node := feed(func() (page api.Changes) {
					if page.Changes, news = news, nil; time.Since(began) >= story.renewedAt {
						page.Changes = hold
					}
					serial += len(page.Changes)
					page.Next, page.Stale = fmt.Sprint("c", serial), time.Since(began) >= story.staleAt
					return page
				})
				s, err := Open(Config{
					Node:     client.New("127.0.0.1", client.WithHTTPClient(&http.Client{Transport: node})),
					Database: filepath.Join(t.TempDir(), "office.db"), Table: "docs",
				})
				must(err)
				defer s.Close()
				must(s.CatchUp(t.Context()))
				_, err = s.db.ExecContext(t.Context(), `ALTER TABLE docs ADD COLUMN note TEXT; UPDATE docs SET note = 'paid'`)
				must(err)
				news = []api.Change{{Key: "crane", Deleted: true, ForGood: story.forGood}}
				must(s.CatchUp(t.Context()))
				var rows, notes int
				must(s.db.QueryRowContext(t.Context(), `SELECT count(*), count(note) FROM docs`).Scan(&rows, &notes))
				if took := time.Since(began); rows != story.notes || notes != story.notes || took != story.took {
					t.Errorf("after %v there are %d rows, with %d notes", took, rows, notes)
				}
			})
		})
	}
}
