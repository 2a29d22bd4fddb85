package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/storage/store"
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
		now, hung := n.loop.Turns(), n.replica.Store().Hung()
		stalled := now == turns && !rememberedAt.IsZero()
		if stalled {
			n.standInForWatchers()
			n.gate.set(hung)
		} else {
			n.gate.set(nil)
		}
		if now != turns || hung != nil {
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

// standInForWatchers tells them what the loop cannot while it stands still: that answers are stale, and which deadlines have passed.
func (n *Node) standInForWatchers() {
	hub := n.Watch()
	if about := hub.View(); n.IsStale(about.Epoch.Number) {
		about.Stale = true
		hub.SetView(about)
	}
	hub.Expire(n.TimeOfDay().UnixMilli())
}

// gate ends the waits for a loop that a hung disk has stopped, since their timeouts are kept by that loop.
// A call keeps its place until then: one that began again each second might never reach a busy loop.
type gate struct {
	mu   sync.Mutex
	open context.Context // its cause is the disk's error
	shut context.CancelCauseFunc
}

// set shuts the gate for a reason, or with nil opens it.
func (g *gate) set(hung error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open == nil || hung == nil && g.open.Err() != nil {
		g.open, g.shut = context.WithCancelCause(context.Background())
	}
	if hung != nil {
		g.shut(hung)
	}
}

// pass runs a wait, and ends it with the disk's error if the gate is shut first. The gate must have been set.
func (g *gate) pass(ctx context.Context, wait func(context.Context) error) error {
	g.mu.Lock()
	open := g.open
	g.mu.Unlock()
	either, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(open, cancel)()
	err := wait(either)
	if err != nil && open.Err() != nil {
		return context.Cause(open)
	}
	return err
}

// figures runs read on the loop. If a hung disk holds that up, it returns the last result, and says why.
func figures[T any](ctx context.Context, do func(context.Context, func()) error, g *gate, last *atomic.Pointer[T], read func() T) (result T, hung, err error) {
	err = g.pass(ctx, func(ctx context.Context) error { return do(ctx, func() { result = read() }) })
	switch {
	case err == nil:
		last.Store(new(result))
		return result, nil, nil
	case errors.Is(err, store.ErrDisk) && last.Load() != nil:
		return *last.Load(), err, nil
	}
	return result, nil, api.Errorf(api.CodeUnavailable, "%v", err)
}
