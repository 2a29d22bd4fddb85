package node

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/copies"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// Store lets a test write without the checks that clients' writes pass.
func (n *Node) Store() *store.Store { return n.replica.Store() }

// NeedsOf returns what a depot must have to count as a copy of a change.
func (n *Node) NeedsOf(change string) (copies.Needs, error) { return n.needsOf(change) }

// OnLoop runs f on the loop.
func (n *Node) OnLoop(ctx context.Context, f func()) error { return n.onLoop(ctx, f) }

// StartOn is [Start] on a disk of the test's choosing.
var StartOn = start

// HasAskedTheTime reports whether neighbours have said what it is.
func (n *Node) HasAskedTheTime() bool { return n.replica.Clock().Read().Source == walltime.Neighbours }

// SureOfTime reports whether other depots have borne out the time that the node goes by, and returns that.
func (n *Node) SureOfTime() (time.Time, bool) {
	t := n.replica.Clock().Read()
	return t.Now, t.Trust == walltime.Sure
}

// MachineUptime is what a node goes by when nothing stands in for its clock.
var MachineUptime = machineUptime
