package client

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"github.com/tidewater-freight/tideline/api"
)

// QueryPage reads one page of the documents that match, from one view. The node
// bounds its work, so a page may be short, or empty, and still have a Next.
func (c *Client) QueryPage(ctx context.Context, q api.Search) (api.Page, error) {
	return ask[api.Page](ctx, c, "/v1/query", q)
}

// Query yields all the documents that match, in the manner of [Client.Scan]. It ignores q.Limit.
func (c *Client) Query(ctx context.Context, q api.Search) iter.Seq2[api.Doc, error] {
	return pages(api.Query{After: q.After}, func(at api.Query) ([]api.Doc, *string, error) {
		search := q
		search.After = at.After
		search.Limit = at.Limit
		page, err := c.QueryPage(ctx, search)
		return page.Docs, page.Next, err
	})
}

// Totals counts the documents that match, and adds up their fields, all from one view.
func (c *Client) Totals(ctx context.Context, q api.TotalsQuery) (api.Totals, error) {
	return ask[api.Totals](ctx, c, "/v1/totals", q)
}

// ask sends a read that has its terms in the body.
func ask[T any](ctx context.Context, c *Client, path string, q any) (none T, _ error) {
	body, err := json.Marshal(q)
	if err != nil {
		return none, api.Errorf(api.CodeBadRequest, "encode the query: %v", err)
	}
	return call[T](ctx, c, request{method: http.MethodPost, path: path, body: body})
}

// PutIndex declares an index for the whole swarm. Each node then builds it in the
// background. It lets a query sort, and changes how fast one is answered, never the answer.
func (c *Client) PutIndex(ctx context.Context, name string, spec api.IndexSpec) (api.Index, error) {
	body, _ := json.Marshal(spec) // strings always encode
	return call[api.Index](ctx, c, request{method: http.MethodPut, path: indexPath(name), body: body})
}

// Index describes an index, and how far this node has built it.
func (c *Client) Index(ctx context.Context, name string) (api.Index, error) {
	return call[api.Index](ctx, c, get(indexPath(name)))
}

// Indexes describes all the indexes.
func (c *Client) Indexes(ctx context.Context) ([]api.Index, error) {
	answer, err := call[api.Indexes](ctx, c, get("/v1/indexes"))
	return answer.Indexes, err
}

// DeleteIndex drops an index from the whole swarm.
func (c *Client) DeleteIndex(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, request{method: http.MethodDelete, path: indexPath(name)})
	return err
}

func indexPath(name string) string { return "/v1/indexes/" + url.PathEscape(name) }

// Changes reads one page of the net change under a prefix since a cursor, which is
// the Next of an earlier page. With an empty cursor it starts with every document.
// A zero limit means the default.
//
// A cursor is good at the node that issued it, for at least seven days, through
// restarts, compactions and rejoins. Otherwise the error is [api.CodeCursorGone].
func (c *Client) Changes(ctx context.Context, prefix, since string, limit int) (api.Changes, error) {
	return c.changes(ctx, url.Values{"prefix": {prefix}, "since": {since}}, limit)
}

// DatedChanges is [Client.Changes] with the node's time, and that of each document's creation. So a document that
// comes back can be told from a new one. A node of an older release answers [api.CodeBadRequest].
func (c *Client) DatedChanges(ctx context.Context, prefix, since string, limit int) (api.Changes, error) {
	return c.changes(ctx, url.Values{"prefix": {prefix}, "since": {since}, "dated": {"true"}}, limit)
}

// DropFeeds ends the node's change feeds of a prefix and of those beneath it. Their readers get [api.CodeCursorGone], and start again.
// A dry run only names them.
func (c *Client) DropFeeds(ctx context.Context, prefix string, dryRun bool) (api.DroppedFeeds, error) {
	params := url.Values{"prefix": {prefix}, "dry_run": {strconv.FormatBool(dryRun)}}
	return call[api.DroppedFeeds](ctx, c, request{method: http.MethodDelete, path: "/v1/changes?" + params.Encode()})
}

func (c *Client) changes(ctx context.Context, params url.Values, limit int) (api.Changes, error) {
	if limit != 0 {
		params.Set("limit", strconv.Itoa(limit))
	}
	return call[api.Changes](ctx, c, get("/v1/changes?"+params.Encode()))
}
