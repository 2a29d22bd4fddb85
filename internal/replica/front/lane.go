package front

import (
	"context"
	"runtime"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
)

// The kernel shares a core evenly among the threads that want it. A hundred scans
// at once would leave writes, sync and the status a hundredth each, and hold a
// hundred pages in memory. So reads take turns, and only so many may wait.
const (
	// The first two are each about a second of typical reads, on one core.
	maxWaitingDocuments = 4096
	maxWaitingPages     = 256
	maxWaitingSurveys   = 64
)

// documentSlots is enough to keep a disk busy.
func documentSlots() int { return 8 * runtime.NumCPU() }

// pageSlots leaves at least half of a machine's cores to other work.
func pageSlots() int { return min(max(runtime.NumCPU()/2, 1), 4) }

// lane lets a few reads run at once, in the order in which they came.
type lane struct {
	slots    chan struct{}
	capacity int64        // of reads that run or wait
	entered  atomic.Int64 // those that do now
}

func newLane(slots, waiting int) *lane {
	return &lane{slots: make(chan struct{}, slots), capacity: int64(slots + waiting)}
}

// enter waits for a slot, which leave gives back. If the queue is full, it refuses
// at once: the node recovers as soon as its clients ask for less.
func (l *lane) enter(ctx context.Context) (leave func(), err error) {
	if l.entered.Add(1) > l.capacity {
		l.entered.Add(-1)
		return nil, api.Errorf(api.CodeUnavailable, "this node is overloaded: %d reads like this one are waiting; try again shortly", l.capacity)
	}
	select {
	case l.slots <- struct{}{}:
		return l.leave, nil
	case <-ctx.Done():
		l.entered.Add(-1)
		return nil, ctx.Err()
	}
}

func (l *lane) leave() {
	<-l.slots
	l.entered.Add(-1)
}
