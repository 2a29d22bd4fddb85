package busy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// afterSwap is for how long waits are put down to a swap.
const afterSwap = 10 * time.Second

// LiveCompaction is what came of one under the load.
type LiveCompaction struct {
	// Took is zero if it failed, or did not end with the tape.
	Took    time.Duration
	Failure error
	// LongestRead and LongestWrite are of the requests that ended from the swap on, and were due within afterSwap of it.
	LongestRead, LongestWrite time.Duration

	swappedAt time.Time
}

// compact asks the node for an epoch. It is the only voter, so it swaps as soon as it has folded.
// It must be vouched for, since it has started among strangers.
func (r *wholeRun) compact(ctx context.Context) {
	began := time.Now()
	err := r.client.Vouch(ctx, depotName)
	if err == nil {
		_, err = r.client.Compact(ctx)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.result.Compaction.Failure = err; err == nil {
		r.result.Compaction.Took, r.result.Compaction.swappedAt = time.Since(began), time.Now()
	}
}

// note takes the wait of a request that has just ended.
func (c *LiveCompaction) note(wait time.Duration, isWrite bool) {
	switch {
	case c == nil || c.Took == 0 || time.Since(c.swappedAt)-wait > afterSwap:
	case isWrite:
		c.LongestWrite = max(c.LongestWrite, wait)
	default:
		c.LongestRead = max(c.LongestRead, wait)
	}
}

func (c *LiveCompaction) report() string {
	switch {
	case c == nil:
		return ""
	case c.Took == 0:
		return fmt.Sprintf("the compaction did not end: %v\n", cmp.Or(c.Failure, errors.New("the tape was too short")))
	}
	return fmt.Sprintf("the compaction took %.1f s; after its swap, a read waited up to %d ms, and a write %d\n",
		c.Took.Seconds(), c.LongestRead.Milliseconds(), c.LongestWrite.Milliseconds())
}
