package front

import (
	"context"
	"runtime"
)

// documentSlots is enough to keep a disk busy. It does not grow with a large machine's cores, as its memory need not: a read of a wide document takes tens of megabytes.
func documentSlots(cores int) int { return min(8*cores, 32) }

// pageSlots leaves at least half of a machine's cores to other work.
func pageSlots() int { return min(max(runtime.NumCPU()/2, 1), 4) }

// lane lets a few reads run at once, in the order in which they came. It has an item for each that runs.
//
// The kernel shares a core evenly among the threads that want it. A hundred scans at once would
// leave writes, sync and the status a hundredth each, and hold a hundred pages in memory. So reads
// take turns. None is refused: one that waits holds no view, and nothing but its client's connection.
type lane chan struct{}

// enter waits for a slot, which leave gives back.
func (l lane) enter(ctx context.Context) (leave func(), err error) {
	select {
	case l <- struct{}{}:
		return l.leave, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l lane) leave() { <-l }
