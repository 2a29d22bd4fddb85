package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// programBytes is about what is resident and unknown to Go's runtime: the program itself.
	programBytes = 48 << 20
	// The collector always gets room to spare: a quarter of the live heap, or twice
	// what it must scan if that is more. Scanning is its cost, and most of a node's
	// heap is buffers with no pointers, so the second seldom matters. See journal 73.
	spareDivisor, sparePerScanned = 4, 2
)

// Hold has Go's collector keep the process within the budget, until ctx ends.
//
// A fixed limit does harm once the live heap comes near it: the collector then runs
// without a pause, takes half of the processor, and frees nothing. A node in that state
// falls behind, which makes its heap larger still. So after every collection the limit
// is set afresh, and rises above the budget if it must. It falls again with the heap.
func Hold(ctx context.Context, b Budget) {
	if ctx.Err() != nil {
		return
	}
	debug.SetMemoryLimit(limitFor(b, readUse()))
	// This object is garbage at once, so its cleanup follows the next collection.
	runtime.AddCleanup(new(*int), func(b Budget) { Hold(ctx, b) }, b)
}

// use is what the runtime's limit counts, less garbage and free pages.
type use struct {
	live    int64 // the heap, at the last collection
	scanned int64 // the part of it that has pointers
	other   int64 // stacks, the runtime's own tables, and gaps between objects
}

func limitFor(b Budget, u use) int64 {
	// A heap that has outgrown the budget is that of a node which folds or fetches, and is short of processor. So from two
	// thirds of the budget on, the room grows as fast as the heap, until it is half the budget. See journal 1010.
	hardPressed := min(u.live-int64(b)/2, int64(b)/2)
	spare := max(u.live/spareDivisor, sparePerScanned*u.scanned, hardPressed)
	return max(int64(b)-programBytes, u.other+u.live+spare)
}

func readUse() use {
	read := func(name string) int64 {
		sample := []metrics.Sample{{Name: name}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	heap := read("/memory/classes/heap/objects:bytes") + read("/memory/classes/heap/free:bytes") + read("/memory/classes/heap/released:bytes")
	return use{
		live:    read("/gc/heap/live:bytes"),
		scanned: read("/gc/scan/heap:bytes"),
		other:   max(read("/memory/classes/total:bytes")-heap, 0),
	}
}
