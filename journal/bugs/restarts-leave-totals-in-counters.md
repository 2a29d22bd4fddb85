# Each restart of a depot leaves a running total, for good, in the counters that it had just incremented

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Every counter that a depot has incremented since the last compaction began, when that depot restarts. Values stay right, and the snapshot grows by a few bytes for each such counter and restart.

**Found by:** a tester's lead.

## How it showed

One real node incremented 10,000 counters and compacted, in each of 13 rounds. Its backup levelled off at 42 kB. With a restart in each round it came to 316 kB.

## The cause

A fold adds a total into its counter's sum only after its writer has closed it. Every start draws a new writer, and nobody closes the totals of the old one.

## The fix

A node closes its totals as it stops. That takes one more write to its log, and only if it has any open. It does not cover [a crash](crashes-leave-totals-in-counters.md), or the totals that earlier releases have left.
With late closes, this bug was [a fifth of a difference](../240-why-the-difference-was-twice-the-rigs.md) in the benchmark, which restarts every node.

## The test

`TestADepotThatStopsLeavesNoTotalOpen` in `internal/replica`.
