package client

import (
	"context"
	"errors"
	"iter"
	"net/url"
	"strconv"

	"github.com/tidewater-freight/tideline/api"
)

// Get reads a document, and says from which view. If there is none the error
// is not_found, and the view and the key's quarantine entries are still given.
func (c *Client) Get(ctx context.Context, key string) (api.Doc, api.View, error) {
	return c.getDoc(ctx, key, "")
}

func (c *Client) getDoc(ctx context.Context, key, query string) (api.Doc, api.View, error) {
	answer, err := call[struct {
		api.Doc
		api.View
	}](ctx, c, get(docPath(key)+query))
	if problem, ok := errors.AsType[*api.Error](err); ok && problem.Epoch != nil && problem.Stale != nil {
		answer.Doc = api.Doc{Key: key, Quarantined: problem.Quarantined, MoreQuarantined: problem.MoreQuarantined}
		answer.View = api.View{Epoch: *problem.Epoch, Stale: *problem.Stale}
	}
	return answer.Doc, answer.View, err
}

// ScanPage reads one page of documents, from one view. A zero Limit means the default.
func (c *Client) ScanPage(ctx context.Context, q api.Query) (api.Page, error) {
	return call[api.Page](ctx, c, get(listPath("/v1/docs", q)))
}

// ConflictsPage reads one page of the documents that have conflicts.
func (c *Client) ConflictsPage(ctx context.Context, q api.Query) (api.Page, error) {
	return call[api.Page](ctx, c, get(listPath("/v1/conflicts", q)))
}

// Scan yields the documents under a prefix in key order. It reads a page at a
// time, so it may see writes made while it runs. An error ends the sequence.
func (c *Client) Scan(ctx context.Context, prefix string) iter.Seq2[api.Doc, error] {
	return pages(api.Query{Prefix: prefix}, func(q api.Query) ([]api.Doc, *string, error) {
		page, err := c.ScanPage(ctx, q)
		return page.Docs, page.Next, err
	})
}

// Conflicts yields the documents that have conflicts, in the manner of [Client.Scan].
func (c *Client) Conflicts(ctx context.Context) iter.Seq2[api.Doc, error] {
	return pages(api.Query{}, func(q api.Query) ([]api.Doc, *string, error) {
		page, err := c.ConflictsPage(ctx, q)
		return page.Docs, page.Next, err
	})
}

// pages yields the items of every page of a list, from the page that first names.
func pages[T any](first api.Query, read func(api.Query) (items []T, next *string, err error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		q := first
		q.Limit = api.MaxPageLimit
		for {
			items, next, err := read(q)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range items {
				if !yield(item, nil) {
					return
				}
			}
			if next == nil {
				return
			}
			q.After = *next
		}
	}
}

func listPath(path string, q api.Query) string {
	params := url.Values{"prefix": {q.Prefix}}
	for name, value := range map[string]string{"after": q.After, "reason": q.Reason, "node": q.Node} {
		if value != "" {
			params.Set(name, value)
		}
	}
	if q.Authors {
		params.Set("authors", "true")
	}
	if q.Limit != 0 {
		params.Set("limit", strconv.Itoa(q.Limit))
	}
	return path + "?" + params.Encode()
}
