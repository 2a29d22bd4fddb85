// Package budget bounds the memory of all the requests in flight at a node, whatever protocol they speak, and gives them their turns.
//
// Memory that a client can keep for as long as it likes, by being slow, is never waited for: a
// request that finds none left is refused, and lets go of what it has. Memory that the node gives
// back by itself, as it works through its writes, is waited for in turn, unless more comes than the node can do.
package budget

import (
	"bytes"
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/cores"
	"github.com/tidewater-freight/tideline/internal/daemon/memory"
)

const (
	// freeBytes is what a request may hold without asking, since its connection takes as much.
	freeBytes = 16 << 10
	// What it holds up to modestBytes comes from a pool of its own, so that a few large requests cannot crowd out ordinary ones.
	modestBytes, modestPoolBytes = 128 << 10, 256 << 20
	// connectionBytes is the buffers and the stack of one that is idle.
	connectionBytes = 24 << 10
	// fieldBytes is about what each field of an edit takes, once it is parsed.
	fieldBytes = 256
	// A write's work is counted in fields, and in values of fieldBytes. None is less than leastWork, and a short one is at most shortWork.
	leastWork, shortWork = 16, 64
	// runningWork, of short writes and again of long ones, may be parsed and waiting for the disk. One core needs a third of a second for it.
	runningWork = 32 << 10
	// runningPages is enough to keep the node's own turns full.
	runningPages = 8
	// So is runningReads, of documents. One key may have a quarter of those turns.
	runningReads, readsOfOneKeyPerCore = 128, 2
	// One key may have this part of the running writes, which is still enough to share a slow disk's syncs.
	writesOfOneKey = runningWork / 4
)

// ErrSpent refuses a request that has changed nothing.
var ErrSpent = api.Errorf(api.CodeUnavailable, "this node's memory for large requests is all in use; try again shortly, or ask for less")

// Budget is safe for concurrent use.
type Budget struct {
	held, parsed *semaphore.Weighted
	bytes        int64 // of each of those
	modest       *semaphore.Weighted
	// Each kind of request waits by itself, so that a flood of one holds up no other.
	short, long, pages, reads *fairQueue
	// Processor, if set, has clients give way to the node's own work.
	Processor *cores.Share
}

// New returns the budget of a node with that much memory. Zero means [memory.Standard].
func New(of memory.Budget) *Budget {
	each := int64(of.Shares().Requests)
	return &Budget{
		held: semaphore.NewWeighted(each), parsed: semaphore.NewWeighted(each), bytes: each, modest: semaphore.NewWeighted(modestPoolBytes),
		short: newFairQueue(runningWork, writesOfOneKey, each/2, LongestWait),
		long:  newFairQueue(runningWork, runningWork/2, each/2, LongestWait),
		pages: newFairQueue(runningPages, 0, each/2, LongestWait),
		// A document with a long history may take longer than that to read for the first time.
		reads: newFairQueue(runningReads, int64(min(readsOfOneKeyPerCore*cores.Count(), runningReads/16)), each/2, 0),
	}
}

// Connections is how many HTTP clients may be connected at once. Together they can take about half of the node's memory.
func (b *Budget) Connections() int { return int(b.bytes / connectionBytes) }

// Fields is at least how many fields some JSON has.
func Fields(doc []byte) int { return bytes.Count(doc, []byte{':'}) }

// Write is the size of a write that has yet to be parsed.
type Write struct {
	Source
	Fields, Bytes int
	// Patient says that its client sends nothing more until it is answered. It is never refused.
	Patient bool
}

// AwaitWrite waits for a write's turn, and for the memory to parse it and queue it for the disk, or fails with [ErrOverloaded].
// A write that needs more memory than there is goes alone. The caller must call done once the write is over.
func (b *Budget) AwaitWrite(ctx context.Context, w Write) (done func(), err error) {
	r := request{work: int64(max(w.Fields+w.Bytes/fieldBytes, leastWork)), bytes: int64(min(w.Bytes, modestBytes)), patient: w.Patient}
	if r.work <= shortWork {
		return b.enter(ctx, b.short, r, w.Source)
	}
	leave, err := b.enter(ctx, b.long, r, w.Source)
	need := min(int64(w.Fields)*fieldBytes, b.bytes)
	if err != nil || need <= modestBytes {
		return leave, err
	}
	if err := b.parsed.Acquire(ctx, need); err != nil {
		leave()
		return nil, err
	}
	return func() { b.parsed.Release(need); leave() }, nil
}

// AwaitPage is [Budget.AwaitWrite] for a scan or a query.
func (b *Budget) AwaitPage(ctx context.Context, client string) (done func(), err error) {
	return b.enter(ctx, b.pages, request{work: 1}, Source{Client: client})
}

// AwaitRead is the same for a read by key. Patient is as in [Write].
func (b *Budget) AwaitRead(ctx context.Context, from Source, patient bool) (done func(), err error) {
	return b.enter(ctx, b.reads, request{work: 1, patient: patient}, from)
}

func (b *Budget) enter(ctx context.Context, q *fairQueue, r request, from Source) (done func(), err error) {
	if done, err = q.enter(ctx, r, from); err == nil {
		b.Processor.GiveWay()
	}
	return done, err
}

// Share is memory that is kept for one client: an answer that it has yet to take, or a request
// that it has yet to finish. It is not safe for concurrent use.
type Share struct {
	budget       *Budget
	modest, held int64 // its part of each pool
}

// Share returns one that holds nothing yet.
func (b *Budget) Share() Share { return Share{budget: b} }

// Grow makes the share cover so many bytes in all, or fails with [ErrSpent]. One that needs more than there is takes it all.
func (s *Share) Grow(bytes int) error {
	b := s.budget
	if !raise(&s.modest, int64(min(bytes, modestBytes)-freeBytes), b.modest) || !raise(&s.held, min(int64(bytes)-modestBytes, b.bytes), b.held) {
		return ErrSpent
	}
	return nil
}

// raise takes from a pool what a part lacks of a need, if the pool has that.
func raise(part *int64, need int64, pool *semaphore.Weighted) bool {
	if need > *part && pool.TryAcquire(need-*part) {
		*part = need
	}
	return need <= *part
}

// Release gives all of the share back. It may then grow again.
func (s *Share) Release() {
	if s.modest > 0 { // as it is whenever the other part is
		s.budget.modest.Release(s.modest)
		s.budget.held.Release(s.held)
		s.modest, s.held = 0, 0
	}
}
