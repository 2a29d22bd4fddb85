package sink

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestColumnsGoOnlyToTheirOwnDocument(t *testing.T) {
	hold := func(created int64) api.Change {
		return api.Change{Key: "crane", Doc: []byte(`{}`), Created: time.UnixMilli(created)}
	}
	ada, bea, gone := hold(900_000_000_002), hold(900_000_000_001), api.Change{Key: "crane", Deleted: true}
	for _, stale := range []bool{false, true} { // which keeps the delete waiting
		synctest.Test(t, func(t *testing.T) {
			var news []api.Change
			serial := 0
			s := openAt(t, func() any {
				defer func() { news = nil }()
				serial += len(news)
				return api.Changes{Changes: news, Next: fmt.Sprint("c", serial), Time: time.Now(), View: api.View{Stale: stale}}
			})
			for i, step := range []struct {
				first     string
				change    api.Change
				ask, want string
			}{
				{`SELECT 1`, ada, `key FROM docs`, "crane"},
				{`ALTER TABLE docs ADD COLUMN note DEFAULT 'unpaid'; UPDATE docs SET note = 'paid'`, gone, `count(*) FROM docs WHERE note <> 'paid'`, "0"},
				{`SELECT 1`, bea, `note FROM docs`, "unpaid"},
				{`SELECT 1`, ada, `note FROM docs`, "paid"},
				{`SELECT 1`, gone, `count(*) FROM docs WHERE note <> 'paid'`, "0"},
				{`SELECT 1`, bea, `note FROM docs`, "unpaid"},
				{`ALTER TABLE docs RENAME COLUMN note TO payment`, ada, `columns FROM tideline_kept`, `{"note":"text:paid"}`},
			} {
				_, err := s.db.ExecContext(t.Context(), step.first)
				must(t, err)
				news = []api.Change{step.change}
				must(t, s.CatchUp(t.Context()))
				var got string
				if err := s.db.QueryRowContext(t.Context(), `SELECT `+step.ask).Scan(&got); got != step.want {
					t.Errorf("stale %t, step %d: got %q, %v", stale, i, got, err)
				}
			}
		})
	}
}

func TestANewcomerGetsNoColumnsOfARowWhoseDeleteWasRefused(t *testing.T) {
	var news api.Change
	serial := 0
	s := openAt(t, func() any {
		serial++
		return api.Changes{Changes: []api.Change{news}, Next: fmt.Sprint("c", serial), Time: time.Now()}
	})
	news = api.Change{Key: "crane", Doc: []byte(`{}`), Created: time.UnixMilli(900_000_000_001)}
	must(t, s.CatchUp(t.Context()))
	_, err := s.db.ExecContext(t.Context(), `ALTER TABLE docs ADD COLUMN note DEFAULT 'unpaid'; UPDATE docs SET note = 'paid';
		CREATE TRIGGER invoiced BEFORE DELETE ON docs BEGIN SELECT RAISE(ABORT, 'invoiced'); END`)
	must(t, err)
	for _, news = range []api.Change{{Key: "crane", Deleted: true, ForGood: true}, {Key: "crane", Doc: []byte(`{}`), Created: time.UnixMilli(900_000_000_002)}} {
		must(t, s.CatchUp(t.Context()))
	}
	var note string
	if err := s.db.QueryRowContext(t.Context(), `SELECT note FROM docs`).Scan(&note); note != "unpaid" {
		t.Errorf("got %q, %v", note, err)
	}
}

func TestEverySpellingOfADefaultIsGivenToANewcomer(t *testing.T) {
	for spelling, want := range map[string]string{
		`ungeprüft`: "ungeprüft", `"note"`: "note", "`a``b`": "a`b", "(4 -- four\n)": "4",
		`unpaid`: "unpaid", `"unpaid"`: "unpaid", `[not paid]`: "not paid", `'it''s due'`: "it's due", `(3)`: "3", `TRUE`: "1", `-1`: "-1",
	} {
		news := api.Change{Key: "crane", Doc: []byte(`{}`), Created: time.UnixMilli(900_000_000_001)}
		serial := 0
		s := openAt(t, func() any {
			serial++
			return api.Changes{Changes: []api.Change{news}, Next: fmt.Sprint("c", serial), Time: time.Now(), View: api.View{Stale: true}}
		})
		must(t, s.CatchUp(t.Context()))
		_, err := s.db.ExecContext(t.Context(), `ALTER TABLE docs ADD COLUMN note DEFAULT `+spelling+`; UPDATE docs SET note = 'paid'`)
		must(t, err)
		for _, news = range []api.Change{{Key: "crane", Deleted: true}, {Key: "crane", Doc: []byte(`{}`), Created: time.UnixMilli(900_000_000_002)}} {
			must(t, s.CatchUp(t.Context()))
		}
		var note string
		if err := s.db.QueryRowContext(t.Context(), `SELECT note FROM docs`).Scan(&note); note != want {
			t.Errorf("DEFAULT %s: got %q, %v", spelling, note, err)
		}
	}
}
