package loop

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Await starts something on a loop, and waits for its result, unless the loop has stopped by then.
// The loop keeps the timeouts of what it starts, so the wait also ends once onLoop finds it out of reach.
func Await[T any](ctx context.Context, onLoop func(context.Context, func()) error, stopped <-chan struct{}, start func(done func(T, error))) (zero T, err error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	if err := onLoop(ctx, func() { start(func(value T, err error) { results <- result{value, err} }) }); err != nil {
		return zero, err
	}
	for looks := time.Tick(time.Second); ; {
		select {
		case r := <-results:
			return r.value, r.err
		case <-ctx.Done():
			return zero, ctx.Err()
		case <-stopped:
			return zero, api.Errorf(api.CodeUnavailable, "%v", ErrStopped)
		case <-looks:
			if err := onLoop(ctx, func() {}); err != nil && ctx.Err() == nil && len(results) == 0 {
				return zero, err
			}
		}
	}
}
