package node

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
)

// Leaves is [replica.Replica.Leaves].
func (n *Node) Leaves(ctx context.Context) (leaves []api.Leaf, err error) {
	err = n.onLoop(ctx, func() { leaves = n.replica.Leaves() })
	return leaves, err
}

// AsOfKeys is [front.Front.AsOf], which is the same for all.
func (n *Node) AsOfKeys(front.Scope) time.Time { return n.AsOf() }

// WatchOf is [front.Front.Watch], likewise.
func (n *Node) WatchOf(string) (*watch.Hub, error) { return n.Watch(), nil }
