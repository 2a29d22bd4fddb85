package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica"
)

// The loop logs peers' changes itself, so a disk that hangs stops it. That is just when an
// operator needs the status and the metrics, which then come from the last figures that it gave.

const (
	// watchDiskEvery is how soon a hung disk is acted on, and rememberEvery how old the figures may then be.
	watchDiskEvery = time.Second
	rememberEvery  = time.Minute
	// stuckRounds of that watch, with no turn of the loop, are many times its longest step.
	// They are counted and not timed, so that a machine which was paused is not taken for a node that is stuck.
	stuckRounds = 30
)

type lastFigures struct {
	status  atomic.Pointer[api.Status]
	stats   atomic.Pointer[replica.Stats]
	members atomic.Pointer[[]api.Member]
	// idleRounds is how long the loop has not turned, other than for a hung disk.
	idleRounds atomic.Int64
}

// Stuck fails if the node has stopped syncing in a way that only a restart may mend.
// A hung disk is not that: the node still answers reads, and could not start again.
func (n *Node) Stuck() error {
	if rounds := n.last.idleRounds.Load(); rounds >= stuckRounds {
		return api.Errorf(api.CodeUnavailable, "this node has been stuck for %v, and exchanges nothing with other depots; restart it", time.Duration(rounds)*watchDiskEvery)
	}
	return nil
}

// watchDisk runs until ctx ends.
func (n *Node) watchDisk(ctx context.Context) {
	var rememberedAt time.Time
	var turns uint64
	defer n.last.idleRounds.Store(0)
	for ctx.Err() == nil {
		if now := n.loop.Turns(); now != turns || n.replica.Store().Hung() != nil {
			turns = now
			n.last.idleRounds.Store(0)
		} else {
			n.last.idleRounds.Add(1)
		}
		n.replica.Store().RefuseWaiting()
		round, cancel := context.WithTimeout(ctx, watchDiskEvery)
		if time.Since(rememberedAt) >= rememberEvery {
			_ = n.loop.Do(round, func() { // if the loop is busy, the next round tries again
				n.last.status.Store(new(n.replica.Status(false)))
				n.last.stats.Store(new(n.replica.Stats()))
				n.last.members.Store(new(n.replica.Members()))
				rememberedAt = time.Now()
			})
		}
		<-round.Done()
		cancel()
	}
}

// figures runs read on the loop. If a hung disk holds that up, it returns the last result, and says why.
// The call keeps its place while the disk is watched: one that began again each second might never reach a busy loop.
func figures[T any](ctx context.Context, onLoop func(context.Context, func()) error, isHung func() error, last *atomic.Pointer[T], read func() T) (result T, hung, err error) {
	wait, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go func() {
		for ticks := time.Tick(watchDiskEvery); wait.Err() == nil; {
			select {
			case <-wait.Done():
			case <-ticks:
				if hung := isHung(); hung != nil && last.Load() != nil {
					giveUp(hung)
				}
			}
		}
	}()
	err = onLoop(wait, func() { result = read() })
	if err == nil {
		last.Store(new(result))
	} else if wait.Err() != nil && ctx.Err() == nil {
		return *last.Load(), context.Cause(wait), nil
	}
	return result, nil, err
}
