package client

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
)

// Fleet says how every depot and leaf is. Any full node answers at once from what it has heard, and a leaf refuses.
func (c *Client) Fleet(ctx context.Context) (api.Fleet, error) {
	return call[api.Fleet](ctx, c, get("/v1/fleet"))
}
