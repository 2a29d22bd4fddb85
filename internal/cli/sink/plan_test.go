package sink

import (
	"context"
	"database/sql"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// A page that read the whole table would make the first pass quadratic.
func TestAFullPageFindsItsRowsByKey(t *testing.T) {
	var docs []api.Change
	for i := range api.MaxPageLimit {
		docs = append(docs, api.Change{Key: fmt.Sprint(i), Doc: []byte(`{}`)})
	}
	s := openAt(t, func() any { return api.Changes{Changes: docs, Next: "c1"} })
	must(t, s.CatchUp(t.Context()))
	must(t, s.inTransaction(t.Context(), func(ctx context.Context, tx *sql.Tx) error {
		with, args := s.withPage(docs, 1)
		for _, statement := range []string{s.updateFromPage(), s.insertFromPage()} {
			steps, err := readAll(ctx, tx, func(step *string) []any { return []any{new(int), new(int), new(int), step} },
				`EXPLAIN QUERY PLAN `+with+statement, args...)
			if plan := strings.Join(steps, "; "); err != nil || strings.Contains(plan, "SCAN docs") || !strings.Contains(plan, "SEARCH docs") {
				t.Errorf("%s: the plan is %s (%v)", statement, plan, err)
			}
		}
		return nil
	}))
}
