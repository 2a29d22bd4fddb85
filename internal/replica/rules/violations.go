package rules

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/rule"
)

// Two valid writes can merge into a document that is not, and no replicated write is refused. So violations are found by a query.

// Querier answers one page of a query.
type Querier func(context.Context, api.Search) (api.Page, error)

// Violations returns a page of the documents that break a rule. The prefix of q must start with the rule's.
func Violations(ctx context.Context, r api.Rule, q api.Query, query Querier) (api.Page, error) {
	where := rule.Violators(r.RuleSpec)
	if where == nil {
		return api.Page{View: r.View}, nil
	}
	return query(ctx, api.Search{Prefix: q.Prefix, Where: where, After: q.After, Limit: q.Limit})
}

// Count sets a rule's Violations. It reads page by page, so it holds up nothing, and each page is later than the rule's WaitingFor.
func Count(ctx context.Context, r *api.Rule, query Querier) error {
	count := 0
	for q := (api.Query{Prefix: r.Prefix, Limit: api.MaxPageLimit}); ; {
		page, err := Violations(ctx, *r, q, query)
		if err != nil {
			return err
		}
		count, r.Stale = count+len(page.Docs), r.Stale || page.Stale
		if page.Next == nil {
			r.Violations = &count
			return nil
		}
		q.After = *page.Next
	}
}
