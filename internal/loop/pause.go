package loop

import (
	"context"
	"sync/atomic"
	"time"
)

// A trial: background jobs pause, where they check their context, while a client's write is in hand.

const longestPause = 20 * time.Millisecond

var (
	writes    atomic.Int32
	idle      = make(chan struct{}, 1)
	born      = time.Now()
	notBefore atomic.Int64 // since born; it leaves jobs a third of the time
)

// BeginWrite pauses jobs until its result is called.
func BeginWrite() (end func()) {
	writes.Add(1)
	return func() {
		if writes.Add(-1) == 0 {
			select {
			case idle <- struct{}{}:
			default:
			}
		}
	}
}

type pausing struct{ context.Context }

func (p pausing) Err() error {
	if began := time.Since(born); writes.Load() > 0 && int64(began) > notBefore.Load() {
		select {
		case <-idle: // an earlier write's
		default:
		}
		if writes.Load() > 0 {
			select {
			case <-idle:
			case <-time.After(longestPause):
			}
		}
		now := time.Since(born)
		notBefore.Store(int64(now + (now-began)/2))
	}
	return p.Context.Err()
}
