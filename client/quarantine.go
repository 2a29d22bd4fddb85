package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// QuarantineFilter selects quarantine entries. Its zero value selects all of them.
type QuarantineFilter struct {
	Prefix string // of the keys
	Reason string // one of [api.Reasons]
	Node   string // the depot that made the write
}

func (f QuarantineFilter) query() api.Query {
	return api.Query{Prefix: f.Prefix, Reason: f.Reason, Node: f.Node}
}

// QuarantinePage reads one page of quarantine entries.
func (c *Client) QuarantinePage(ctx context.Context, q api.Query) (api.QuarantinePage, error) {
	return call[api.QuarantinePage](ctx, c, get(listPath("/v1/quarantine", q)))
}

// Quarantine yields all the quarantine entries, in the manner of [Client.Scan].
func (c *Client) Quarantine(ctx context.Context) iter.Seq2[api.QuarantineEntry, error] {
	return c.QuarantineWhere(ctx, QuarantineFilter{})
}

// QuarantineWhere yields the quarantine entries that a filter selects.
func (c *Client) QuarantineWhere(ctx context.Context, filter QuarantineFilter) iter.Seq2[api.QuarantineEntry, error] {
	return pages(filter.query(), func(q api.Query) ([]api.QuarantineEntry, *string, error) {
		page, err := c.QuarantinePage(ctx, q)
		return page.Entries, page.Next, err
	})
}

// CountQuarantine counts the entries that a filter selects, by reason, depot and prefix.
func (c *Client) CountQuarantine(ctx context.Context, filter QuarantineFilter) (api.QuarantineCounts, error) {
	return call[api.QuarantineCounts](ctx, c, get(listPath("/v1/quarantine/counts", filter.query())))
}

// Retry writes a quarantine entry's values afresh, and ends the entry.
// Of the options, it and [Client.Discard] take only [IdempotencyKey]. The node refuses any other.
func (c *Client) Retry(ctx context.Context, id string, opts ...WriteOption) (api.Receipt, error) {
	return c.write(ctx, http.MethodPost, "/v1/quarantine/"+url.PathEscape(id)+"/retry", nil, opts)
}

// Discard drops a quarantine entry and its values.
func (c *Client) Discard(ctx context.Context, id string, opts ...WriteOption) (api.Receipt, error) {
	return c.write(ctx, http.MethodDelete, "/v1/quarantine/"+url.PathEscape(id), nil, opts)
}

// RetryWhere retries every entry that a filter selects, a page at a time. Those that could do harm,
// as by writing over a claim, stay listed and are reported as refused. Beside an error it reports what it had done
// until then, and it is safe to call again.
func (c *Client) RetryWhere(ctx context.Context, filter QuarantineFilter) (api.Settled, error) {
	return c.settleWhere(ctx, "/v1/quarantine/retry", filter, false)
}

// DiscardWhere is [Client.RetryWhere], but drops the entries and their values.
func (c *Client) DiscardWhere(ctx context.Context, filter QuarantineFilter) (api.Settled, error) {
	return c.settleWhere(ctx, "/v1/quarantine/discard", filter, false)
}

// PreviewRetry is a dry run of [Client.RetryWhere]: it reports what that would do, and changes nothing.
func (c *Client) PreviewRetry(ctx context.Context, filter QuarantineFilter) (api.Settled, error) {
	return c.settleWhere(ctx, "/v1/quarantine/retry", filter, true)
}

// PreviewDiscard is a dry run of [Client.DiscardWhere].
func (c *Client) PreviewDiscard(ctx context.Context, filter QuarantineFilter) (api.Settled, error) {
	return c.settleWhere(ctx, "/v1/quarantine/discard", filter, true)
}

func (c *Client) settleWhere(ctx context.Context, path string, filter QuarantineFilter, dryRun bool) (api.Settled, error) {
	total := api.Settled{DryRun: dryRun, Refused: []api.Refusal{}}
	switches := "&all=true"
	if dryRun {
		switches += "&dry_run=true"
	}
	q := filter.query()
	q.Limit = api.MaxPageLimit
	for {
		page, err := call[api.Settled](ctx, c, request{method: http.MethodPost, path: listPath(path, q) + switches})
		total.Settled += page.Settled
		total.Refused = append(total.Refused, page.Refused...)
		if total.View = page.View; err != nil || page.Next == nil {
			return total, err
		}
		q.After = *page.Next
	}
}

// OutcomePage reads one page of what a depot kept, lost or overwrote. Any node can say.
// To bring a value back, give its ID to [Client.Retry].
func (c *Client) OutcomePage(ctx context.Context, q api.OutcomeQuery) (api.OutcomePage, error) {
	more := url.Values{"outcome": {q.Outcome}}
	if !q.Since.IsZero() {
		more.Set("since", q.Since.Format(time.RFC3339Nano))
	}
	path := listPath(memberPath(q.Node)+"/writes", api.Query{Prefix: q.Prefix, After: q.After, Limit: q.Limit})
	return call[api.OutcomePage](ctx, c, get(path+"&"+more.Encode()))
}
