// Package ahead lets a command and its node work at once.
package ahead

import (
	"context"
	"iter"
)

// Of makes a sequence's next item while its caller uses the last.
// The sequence must stop soon after its context ends, and its items must not share memory.
func Of[T any](ctx context.Context, items func(context.Context) iter.Seq2[T, error]) iter.Seq2[T, error] {
	type made struct {
		item T
		err  error
	}
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		ready, unwanted := make(chan made), make(chan struct{})
		go func() {
			defer close(ready)
			for item, err := range items(ctx) {
				select {
				case ready <- made{item, err}:
				case <-unwanted:
					return
				}
			}
		}()
		defer func() {
			close(unwanted)
			cancel()
			for range ready { //nolint:revive // this waits for the goroutine
			}
		}()
		for next := range ready {
			if !yield(next.item, next.err) {
				return
			}
		}
	}
}
