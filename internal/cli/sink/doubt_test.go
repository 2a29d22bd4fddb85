package sink

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestARowOutlastsADeleteThatMayBeUndone(t *testing.T) {
	const never = time.Hour
	for name, story := range map[string]struct {
		forGood, unmet           bool
		staleAt, renewedAt, took time.Duration
		notes                    int
	}{
		"for good":             {forGood: true, staleAt: 0, renewedAt: never},
		"expired":              {staleAt: never, renewedAt: never, took: doubtFor},
		"renewed meanwhile":    {staleAt: never, renewedAt: 43 * time.Second, took: 43 * time.Second, notes: 1},
		"cut off unawares":     {staleAt: 28 * time.Second, renewedAt: never, took: 28 * time.Second, notes: 1},
		"unmet by a new pass":  {unmet: true, staleAt: 28 * time.Second, renewedAt: never, took: 28 * time.Second, notes: 1},
		"stale, with no marks": {staleAt: 0, renewedAt: never, notes: 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began, serial := time.Now(), 0
				hold := []api.Change{{Key: "crane", Doc: []byte(`{}`)}}
				news := hold
				node := feed(func() any {
					var page api.Changes
					if page.Changes, news = news, nil; time.Since(began) >= story.renewedAt {
						page.Changes = hold
					}
					serial += len(page.Changes)
					page.Next, page.Stale = fmt.Sprint("c", serial), time.Since(began) >= story.staleAt
					return page
				})
				s := openAt(t, node)
				must(t, s.CatchUp(t.Context()))
				_, err := s.db.ExecContext(t.Context(), `ALTER TABLE docs ADD COLUMN note TEXT; UPDATE docs SET note = 'paid'`)
				must(t, err)
				news = []api.Change{{Key: "crane", Deleted: true, ForGood: story.forGood}}
				if story.unmet {
					news = nil
					_, err = s.db.ExecContext(t.Context(), `UPDATE tideline_sinks SET since = '', pass = pass + 1, complete = FALSE`)
					must(t, err)
				}
				must(t, s.CatchUp(t.Context()))
				var rows, notes int
				must(t, s.db.QueryRowContext(t.Context(), `SELECT count(*), count(note) FROM docs`).Scan(&rows, &notes))
				if took := time.Since(began); rows != story.notes || notes != story.notes || took != story.took {
					t.Errorf("after %v there are %d rows, with %d notes", took, rows, notes)
				}
			})
		})
	}
}
