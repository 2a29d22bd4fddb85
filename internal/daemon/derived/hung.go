package derived

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// hungAfterSeconds is how long the files may keep a request waiting. Time in which the process does not run is not counted.
const hungAfterSeconds = 10

var errHung = api.Errorf(api.CodeUnavailable, "this node's change feeds have waited over %d seconds for its disk", hungAfterSeconds)

// fileCalls counts the calls that write to the tables' files. A disk may block them, and nothing can end such a call.
type fileCalls struct {
	begun, ended atomic.Int64
	// overdue is the last call that a request gave up on, numbered in the order of their ending.
	overdue atomic.Int64
}

func (c *fileCalls) begin() (end func()) {
	c.begun.Add(1)
	return func() { c.ended.Add(1) }
}

// awaited numbers the next call to end, or is zero if none is under way.
func (c *fileCalls) awaited() int64 {
	if ended := c.ended.Load(); c.begun.Load() > ended {
		return ended + 1
	}
	return 0
}

// unlessHung runs a request, but leaves it behind if the files hang. That is the same to it as a client that has gone.
// Later requests are refused at once, so that they do not pile up.
func unlessHung[T any](ctx context.Context, c *fileCalls, request func(context.Context) (T, error)) (none T, _ error) {
	call := c.awaited()
	if call != 0 && call == c.overdue.Load() {
		return none, errHung
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answer T
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = request(ctx)
		done <- err
	}()
	seconds := time.NewTicker(time.Second)
	defer seconds.Stop()
	for waited := 0; waited < hungAfterSeconds; {
		select {
		case err := <-done:
			return answer, err
		case <-seconds.C:
		}
		if now := c.awaited(); now == 0 || now != call {
			call, waited = now, 0
		} else {
			waited++
		}
	}
	c.overdue.Store(call)
	return none, errHung
}
