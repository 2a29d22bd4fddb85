package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"github.com/tidewater-freight/tideline/api"
)

// IssueToken makes a token that every depot honours, and returns it with its secret.
// It is not retried. If the answer is lost, revoke the name and ask again.
func (c *Client) IssueToken(ctx context.Context, t api.Token) (api.Token, error) {
	body, _ := json.Marshal(t) // strings always encode
	return callOnce[api.Token](ctx, c, request{method: http.MethodPost, path: "/v1/tokens", body: body})
}

// Tokens lists the swarm-wide tokens, without their secrets.
func (c *Client) Tokens(ctx context.Context) ([]api.Token, error) {
	answer, err := call[api.Tokens](ctx, c, get("/v1/tokens"))
	return answer.Tokens, err
}

// RevokeToken ends a swarm-wide token. A depot that is cut off honours it until it is back in touch.
// It may return [ErrOnlyHere].
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.shutOut(ctx, request{method: http.MethodDelete, path: "/v1/tokens/" + url.PathEscape(name)})
}
