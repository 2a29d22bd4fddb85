package client

import (
	"context"
	"net/http"
	"net/url"
)

// ClearLoss ends, on every node, the alarm about one of the losses that [Client.Status] lists.
func (c *Client) ClearLoss(ctx context.Context, id string) error {
	_, err := callOnce[struct{}](ctx, c, request{method: http.MethodDelete, path: "/v1/losses/" + url.PathEscape(id)})
	return err
}
