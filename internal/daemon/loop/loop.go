// Package loop is the real [host.Host]: one goroutine that feeds a handler with
// ticks, network events and the results of background work.
//
// This is an event loop, or reactor (Schmidt, "Reactor", 1995), as in Redis or Node.js.
// The protocols that it drives need no locks, and the simulator can run them unchanged,
// as FoundationDB does with its own. Unlike Redis, clients are not served on the loop:
// they go straight to the store, so a busy loop delays only sync. Anything slow, such as a
// disk or a fold, runs as a job on another goroutine, and reports back to the loop.
//
// The methods of [host.Host] may be called only on the loop, or before
// [Loop.Run]. Other goroutines come in through [Loop.Do] and [Loop.Post].
package loop

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/cores"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
)

const (
	// eventsPerTurn bounds how long the network can keep a tick waiting, unless ticks are slow themselves.
	eventsPerTurn = 16
	// maxOwed bounds it then.
	maxOwed = 100 * time.Millisecond
	// maxCalls is how many calls may wait for the loop. More block their callers.
	maxCalls = 256
)

// ErrStopped means that the loop has ended.
var ErrStopped = errors.New("the node is stopping")

// Loop drives a [host.Handler].
type Loop struct {
	// Processor may be set before Run.
	Processor *cores.Share

	net   *transport.Transport
	rand  *rand.Rand
	calls chan func()
	// callsRanAt is when [Loop.runWaitingCalls] last ran any.
	callsRanAt time.Time
	turns      atomic.Uint64

	ctx     context.Context // of jobs; ends with Run
	stop    context.CancelFunc
	running bool
	early   []func() // jobs asked for before Run, which would have no owner yet
	jobs    sync.WaitGroup
	working atomic.Int64 // jobs
	// idle is how long the loop has waited since tickedAt.
	idle     time.Duration
	tickedAt time.Time
}

var _ host.Host = (*Loop)(nil)

// New makes a loop over t. The caller closes t once Run has returned.
func New(t *transport.Transport) *Loop {
	l := &Loop{
		net:   t,
		rand:  rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		calls: make(chan func(), maxCalls),
	}
	l.ctx, l.stop = context.WithCancel(context.Background())
	return l
}

// Run drives h until ctx ends, then cancels the jobs and waits for them. Their
// done functions are not called. A Loop runs once.
func (l *Loop) Run(ctx context.Context, h host.Handler) {
	defer l.jobs.Wait()
	defer l.stop()
	l.running = true
	for _, job := range l.early {
		l.jobs.Go(job)
	}
	l.early = nil

	ticker := time.NewTicker(host.TickEvery)
	defer ticker.Stop()
	var owed time.Duration // to the network
	tick := func() {
		l.tick(h)
		owed += time.Since(l.tickedAt)
	}
	dispatch := func() {
		l.dispatch(h, min(owed, maxOwed))
		owed = 0
	}
	l.tickedAt = time.Now()
	h.Tick()
	for {
		l.turns.Add(1)
		l.net.Flush()
		next, idleFrom := dispatch, time.Now()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			next = tick
		case next = <-l.calls:
		case <-l.net.Ready():
		}
		l.idle += time.Since(idleFrom)
		next()
	}
}

func (l *Loop) tick(h host.Handler) {
	took := time.Since(l.tickedAt)
	l.Processor.Note(cores.Tick{Took: took, Busy: took - l.idle, Jobs: int(l.working.Load())})
	l.tickedAt, l.idle = l.tickedAt.Add(took), 0
	h.Tick()
}

// Turns rises for as long as the loop is not stuck. Any goroutine may call it.
func (l *Loop) Turns() uint64 { return l.turns.Load() }

// dispatch may go on for as long as the ticks before it took. On a full core another tick is always due, and
// a few events for each would leave the rest in the sockets, ever later.
func (l *Loop) dispatch(h host.Handler, mayTake time.Duration) {
	for n, began := 0, time.Now(); n < eventsPerTurn || time.Since(began) < mayTake; n++ {
		l.turns.Add(1)
		l.runWaitingCalls()
		event, ok := l.net.Next()
		if !ok {
			return
		}
		switch event.Kind {
		case transport.Up:
			h.LinkUp(event.Link, *event.Peer)
		case transport.Received:
			h.Receive(event.Link, event.Frame)
		case transport.Down:
			h.LinkDown(event.Link)
		}
	}
}

// runWaitingCalls comes before each event, since a frame of conditional writes may take a second. If calls only
// took turns with those, they would come faster than they ran. It then leaves events a tick's time, so that
// a flood of calls cannot starve them either.
func (l *Loop) runWaitingCalls() {
	if len(l.calls) == 0 || time.Since(l.callsRanAt) < host.TickEvery {
		return
	}
	for range len(l.calls) {
		(<-l.calls)()
	}
	l.callsRanAt = time.Now()
}

// Post queues f for the loop, and waits only if the queue is full. One
// goroutine's calls run in order; those still queued at the end never run.
// It must not be called on the loop.
func (l *Loop) Post(ctx context.Context, f func()) error {
	if l.ctx.Err() != nil {
		return ErrStopped
	}
	select {
	case l.calls <- f:
		return nil
	case <-l.ctx.Done():
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Do runs f on the loop and waits for it. After an error f has not run and never
// will, so f may write to the caller's variables. It must not be called on the loop.
func (l *Loop) Do(ctx context.Context, f func()) error {
	var once sync.Once // won by the loop, or by the caller giving up
	done := make(chan struct{})
	err := l.Post(ctx, func() {
		once.Do(func() {
			f()
			close(done)
		})
	})
	if err != nil {
		return err
	}
	var cause error
	select {
	case <-done:
	case <-l.ctx.Done():
		cause = ErrStopped
	case <-ctx.Done():
		cause = ctx.Err()
	}
	// If f has run, or is running, this waits for it and leaves err nil.
	once.Do(func() { err = cause })
	return err
}

// Go implements [host.Host].
func (l *Loop) Go(work func(context.Context), done func()) { l.start(background, work, done) }

// GoUrgently implements [host.Host].
func (l *Loop) GoUrgently(work func(context.Context), done func()) { l.start(urgent, work, done) }

func (l *Loop) start(on threads, work func(context.Context), done func()) {
	job := func() {
		l.working.Add(1)
		on.await(func() { work(l.ctx) })
		l.working.Add(-1)
		if done != nil {
			_ = l.Post(context.Background(), done) // fails only once nobody is left to tell
		}
	}
	if l.running {
		l.jobs.Go(job)
	} else {
		l.early = append(l.early, job)
	}
}

// Share implements [host.Host].
func (l *Loop) Share(n int, part func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := next.Add(1) - 1; i < int64(n); i = next.Add(1) - 1 {
			part(int(i))
		}
	}
	var helpers sync.WaitGroup
	for range min(n, runtime.NumCPU()) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}

// asides bounds the jobs that requests can start at once. Each may take a thread
// for good, and Go ends a program that has ten thousand.
// Surveys have places of their own, since a disk that hangs can hold all the others.
var asides, surveys = make(chan struct{}, 4), make(chan struct{}, 4)

// Aside runs f as a background job, for any goroutine, and waits for it. If many
// are running it waits its turn, for as long as ctx allows.
func Aside[T any](ctx context.Context, f func(context.Context) (T, error)) (T, error) {
	return inPlace(ctx, asides, f)
}

// Survey is [Aside] for a job that writes nothing.
func Survey[T any](ctx context.Context, f func(context.Context) (T, error)) (T, error) {
	return inPlace(ctx, surveys, f)
}

func inPlace[T any](ctx context.Context, places chan struct{}, f func(context.Context) (T, error)) (result T, err error) {
	select {
	case places <- struct{}{}:
	case <-ctx.Done():
		return result, ctx.Err()
	}
	defer func() { <-places }()
	background.await(func() { result, err = f(ctx) })
	return result, err
}

func (t threads) await(f func()) {
	done := make(chan struct{})
	t.start(func() {
		defer close(done)
		f()
	})
	<-done
}

// Now implements [host.Host]. Differences use Go's monotonic clock, so setting
// the wall clock does not disturb them.
func (l *Loop) Now() time.Time { return time.Now() }

// Rand implements [host.Host].
func (l *Loop) Rand() *rand.Rand { return l.rand }

// Dial implements [host.Host].
func (l *Loop) Dial(addr string, class host.Class) host.Link { return l.net.Dial(addr, class) }

// Send implements [host.Host].
func (l *Loop) Send(link host.Link, frame host.Frame) { l.net.Send(link, frame) }

// Queued implements [host.Host].
func (l *Loop) Queued(link host.Link) int { return l.net.Queued(link) }

// Departed implements [host.Host].
func (l *Loop) Departed(link host.Link) int64 { return l.net.Departed(link) }

// IsLocal implements [host.Host].
func (l *Loop) IsLocal(link host.Link) bool { return l.net.IsLocal(link) }

// Rates implements [host.Host].
func (l *Loop) Rates() host.Rates { return l.net.Rates() }

// Quiet implements [host.Host].
func (l *Loop) Quiet(link host.Link) time.Duration { return l.net.Quiet(link) }

// Close implements [host.Host].
func (l *Loop) Close(link host.Link) { l.net.CloseLink(link) }
