package node

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
)

// Leaves is [replica.Replica.Leaves].
func (n *Node) Leaves(ctx context.Context) (leaves []api.Leaf, err error) {
	err = n.onLoop(ctx, func() { leaves = n.replica.Leaves() })
	return leaves, err
}
