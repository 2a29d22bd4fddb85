package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// A run can be told to stop, and tells itself to when its deadline is near. The load then ends at once, and each
// step that is left has a share of [Machine.WindUp], so that a node which does not answer holds up no other's audit.

var (
	// These are cancellations, so a request that they end is not held against the node.
	errStopped     = fmt.Errorf("the run was stopped: %w", context.Canceled)
	errOutOfTime   = fmt.Errorf("the time for winding up ran out: %w", context.Canceled)
	errStoppedSoon = fmt.Errorf("the run was stopped before the heal, so there is nothing to audit: %w", context.Canceled)
)

// An ending has a context for each of those steps. None ends by itself until the run is stopped.
type ending struct {
	load    context.Context // new requests, and the wait for convergence
	writes  context.Context // those that are in flight
	marks   context.Context
	spread  context.Context
	roll    context.Context
	digests context.Context
	audit   context.Context // and all else that is asked of a node. The rest of the time is for collecting the records.
	stop    func()
}

func newEnding(ctx context.Context, windUp time.Duration) ending {
	load, endLoad := context.WithCancelCause(ctx)
	e := ending{load: load, stop: func() { endLoad(errStopped) }}
	after := func(percent time.Duration) context.Context {
		step, cancel := context.WithCancelCause(ctx)
		go func() {
			<-load.Done()
			sleep(ctx, windUp*percent/100)
			cancel(cmp.Or(context.Cause(ctx), errOutOfTime)) // the end of ctx may not have reached the step yet
		}()
		return step
	}
	e.writes, e.marks, e.spread, e.roll, e.digests, e.audit = after(12), after(20), after(45), after(53), after(68), after(88)
	return e
}

func (e *ending) stopped() bool { return errors.Is(context.Cause(e.load), errStopped) }

// failure returns why the run was interrupted or abandoned, if it was. Running out of time halts nothing.
func (e *ending) failure() error {
	if cause := context.Cause(e.audit); !errors.Is(cause, errOutOfTime) {
		return cause
	}
	return nil
}

// stopInTime stops the run when this machine is told to, or when only the time for winding up is left.
func (s *site) stopInTime() {
	var due <-chan time.Time
	if !s.Deadline.IsZero() {
		due = time.After(time.Until(s.Deadline) - s.WindUp)
	}
	select {
	case <-due:
		s.tell("the deadline is near: stopping the load")
	case <-s.Stop:
		s.tell("told to stop the load")
	case <-s.until.load.Done():
	}
	s.until.stop()
}

// relayStop passes a stop between this machine and the others, until ctx ends.
func (d *depot) relayStop(ctx context.Context) {
	select {
	case <-d.seat.Alerted():
		d.until.stop()
	case <-d.until.load.Done():
	case <-ctx.Done():
		return
	}
	if d.until.stopped() { // or else the machine is failing, and the others go on without it
		d.seat.Alert()
		d.note(func(r *Record) {
			if d.phase == Return {
				r.StoppedMs = time.Now().UnixMilli()
			}
		})
		d.abandonIfStoppedSoon()
	}
}

func (d *depot) abandonIfStoppedSoon() {
	if d.until.stopped() && d.phaseNow() < Return {
		d.abandon(errStoppedSoon)
	}
}

// anyone reports whether something holds for any depot.
func (d *depot) anyone(name string, holds bool) bool {
	for _, theirs := range share(d, name, holds) {
		holds = holds || theirs
	}
	return holds
}
