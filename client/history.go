package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"github.com/tidewater-freight/tideline/api"
)

// Actor names the person or program for whom a write is made, for its record.
func Actor(name string) WriteOption {
	return func(o *writeOptions) { o.header.Set(api.HeaderActor, name) }
}

// PutHistory has every node record its writes under a prefix, or changes the history of that name.
func (c *Client) PutHistory(ctx context.Context, name string, spec api.HistorySpec) (api.DeclaredHistory, error) {
	body, _ := json.Marshal(spec) // strings always encode
	return call[api.DeclaredHistory](ctx, c, request{method: http.MethodPut, path: historiesPath(name), body: body})
}

// Histories describes all that have been declared.
func (c *Client) Histories(ctx context.Context) ([]api.DeclaredHistory, error) {
	answer, err := call[api.Histories](ctx, c, get("/v1/histories"))
	return answer.Histories, err
}

// DeleteHistory ends the recording. It erases no record.
func (c *Client) DeleteHistory(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, request{method: http.MethodDelete, path: historiesPath(name)})
	return err
}

// HistoryPage reads one page of a key's records, oldest first. After is the Next of the page before, or empty. A limit of zero is the node's default.
func (c *Client) HistoryPage(ctx context.Context, key, after string, limit int) (api.RecordPage, error) {
	params := url.Values{"after": {after}}
	if limit != 0 {
		params.Set("limit", strconv.Itoa(limit))
	}
	return call[api.RecordPage](ctx, c, get(historyPath(key)+"?"+params.Encode()))
}

// History reads all of a key's records as one page, which is complete only where every page was.
func (c *Client) History(ctx context.Context, key string) (api.RecordPage, error) {
	all, err := c.HistoryPage(ctx, key, "", api.MaxPageLimit)
	for err == nil && all.Next != nil {
		var page api.RecordPage
		if page, err = c.HistoryPage(ctx, key, *all.Next, api.MaxPageLimit); err == nil {
			all.Extend(page)
		}
	}
	return all, err
}

// EraseHistory erases all of a key's records until now, at every site. It takes [Actor] and [Copies], and is not retried, since that could erase later records.
func (c *Client) EraseHistory(ctx context.Context, key string, opts ...WriteOption) (api.Receipt, error) {
	once := *c
	once.retryFor = 0
	return once.write(ctx, http.MethodDelete, historyPath(key), nil, opts)
}

func historiesPath(name string) string { return "/v1/histories/" + url.PathEscape(name) }
func historyPath(key string) string    { return "/v1/history/" + url.PathEscape(key) }
