// Package budget bounds the memory of all the requests in flight at a node, whatever protocol they speak.
//
// Memory that a client can keep for as long as it likes, by being slow, is never waited for: a
// request that finds none left is refused, and lets go of what it has. Memory that the node gives
// back by itself, as it works through its writes, is waited for in turn.
package budget

import (
	"bytes"
	"cmp"
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/memory"
)

const (
	// freeBytes is what a request may hold without asking, so that ordinary ones are served whatever others do.
	freeBytes = 128 << 10
	// fieldBytes is about what each field of an edit takes, once it is parsed.
	fieldBytes = 256
	// maxSmallWrites is how many that need no more than freeBytes may be parsed and waiting for the disk.
	maxSmallWrites = 4096
)

// ErrSpent refuses a request that has changed nothing.
var ErrSpent = api.Errorf(api.CodeUnavailable, "this node's memory for large requests is all in use; try again shortly, or ask for less")

// Budget is safe for concurrent use.
type Budget struct {
	held, parsed, small *semaphore.Weighted
	bytes               int64 // of each
}

// New returns the budget of a node with that much memory. Zero means [memory.Standard].
func New(of memory.Budget) *Budget {
	each := int64(cmp.Or(of, memory.Standard)) / 2
	return &Budget{held: semaphore.NewWeighted(each), parsed: semaphore.NewWeighted(each), small: semaphore.NewWeighted(maxSmallWrites), bytes: each}
}

// Fields is at least how many fields some JSON has.
func Fields(doc []byte) int { return bytes.Count(doc, []byte{':'}) }

// AwaitWrite waits for the memory to parse so many fields, and to queue them for the disk. A write
// that needs more than there is goes alone. The caller must call done once the write is over.
func (b *Budget) AwaitWrite(ctx context.Context, fields int) (done func(), err error) {
	pool, need := b.parsed, min(int64(fields)*fieldBytes, b.bytes)
	if need <= freeBytes { // it never waits behind large ones
		pool, need = b.small, 1
	}
	if err := pool.Acquire(ctx, need); err != nil {
		return nil, err
	}
	return func() { pool.Release(need) }, nil
}

// Share is memory that is kept for one client: an answer that it has yet to take, or a request
// that it has yet to finish. It is not safe for concurrent use.
type Share struct {
	budget *Budget
	bytes  int64
}

// Share returns one that holds nothing yet.
func (b *Budget) Share() Share { return Share{budget: b} }

// Grow makes the share cover so many bytes in all, or fails with [ErrSpent]. One that needs more than there is takes it all.
func (s *Share) Grow(bytes int) error {
	need := min(int64(bytes)-freeBytes, s.budget.bytes)
	if need <= s.bytes {
		return nil
	}
	if !s.budget.held.TryAcquire(need - s.bytes) {
		return ErrSpent
	}
	s.bytes = need
	return nil
}

// Release gives all of the share back. It may then grow again.
func (s *Share) Release() {
	if s.bytes > 0 {
		s.budget.held.Release(s.bytes)
		s.bytes = 0
	}
}
