package client

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
)

// Leaves lists the swarm's leaves, with details of those whose upstream the node is. A leaf tells of itself in [api.Status.Leaf].
func (c *Client) Leaves(ctx context.Context) ([]api.Leaf, error) {
	leaves, err := call[api.Leaves](ctx, c, get("/v1/leaves"))
	return leaves.Leaves, err
}
