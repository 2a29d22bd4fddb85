package node

import "github.com/tidewater-freight/tideline/internal/storage/store"

// Store lets a test write without the checks that clients' writes pass.
func (n *Node) Store() *store.Store { return n.replica.Store() }
