package node

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
)

// addLists completes the replica's status with what only the lists of superseded values can say.
// The replica must have been asked first: a sift lists its values before the backlog leaves without them.
func (n *Node) addLists(ctx context.Context, s *api.Status) {
	if s.State == api.StateJoining {
		return
	}
	assessment := n.lists.Assessment(ctx)
	s.Unshared.Superseded, s.Unshared.Lists = assessment.Uncopied, assessment.Unsafe
	s.Raise(assessment.Alarms...)
	// Whoever replaces one disk after another goes on once the first is current.
	if assessment.Fetching && s.State == api.StateCurrent {
		s.State, s.Stale = api.StateRejoining, true
		s.Rejoin = &api.Rejoin{Phase: "fetching superseded values", Target: s.Epoch}
	}
}

// ConfirmHandover asks other depots afresh whether they have all that this disk has now, on their
// own disks. It reports false if they have not said so within the wait.
//
// The status goes by what they once said. A disk may have been lost since then, or have yet to be synced, and
// the epoch may have been agreed with depots that have gone.
func (n *Node) ConfirmHandover(ctx context.Context, wait time.Duration) (bool, error) {
	deadline := time.Now().Add(wait)
	listCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// The changes go last, since the word of where the lists are is one, and so is the listing of a write that was given up.
	if n.replica.Store().Repairs.Unlisted() > 0 || !n.lists.ConfirmCopies(listCtx) || !n.sealRecords(ctx, deadline) || !n.confirmFiles(ctx, deadline) {
		return false, ctx.Err()
	}
	count, err := n.countCopies(ctx, n.andAllHeld(copies.Needs{}), 2, time.Until(deadline))
	return count > 1, err
}
