package node

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

// AwaitCopies waits until want depots, this one included, have one of this node's
// writes on disk, or until the wait is over. It returns how many are known to have it.
// An empty change stands for all that the node has written since it started.
func (n *Node) AwaitCopies(ctx context.Context, change string, want int, wait time.Duration) (int, error) {
	var dot clock.Dot
	if change != "" {
		var err error
		dot, err = front.ParseChange(change)
		if err != nil {
			return 0, err
		}
	}
	if want <= 1 {
		return 1, nil
	}
	counted := make(chan int, 1)
	if err := n.onLoop(ctx, func() { n.replica.AwaitCopies(dot, want, wait, func(copies int) { counted <- copies }) }); err != nil {
		return 1, err
	}
	select {
	case copies := <-counted:
		return copies, nil
	case <-ctx.Done():
		return 1, ctx.Err()
	case <-n.stopped:
		return 1, api.Errorf(api.CodeUnavailable, "%v", loop.ErrStopped)
	}
}

// lookEvery is how often a request looks for the change that it waits for.
const lookEvery = 10 * time.Millisecond

// AwaitChange waits until this node shows a write that any node acknowledged.
func (n *Node) AwaitChange(ctx context.Context, change string, scope front.Scope, wait time.Duration) error {
	dot, err := front.ParseChange(change)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(wait); ; {
		shown, err := n.Shows(ctx, dot, scope)
		if shown || err != nil {
			return err
		}
		if !time.Now().Before(deadline) {
			return api.Errorf(api.CodeUnavailable, "the write %s has not shown on this node within %v", change, wait)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lookEvery):
		}
	}
}
