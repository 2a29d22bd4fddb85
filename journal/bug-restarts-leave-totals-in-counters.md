# Each restart of a depot leaves a running total, for good, in the counters that it had just incremented

**Status:** open

**Rank:** 3, broken promise

**Exposed:** Every counter that a depot has incremented since the last compaction began, when that depot restarts. Values stay right, and the snapshot grows by a few bytes for each such counter and restart.

**Found by:** a tester's lead.

## How it showed

One real node incremented 10,000 counters and compacted, in each of 13 rounds. Its backup levelled off at 42 kB. With a restart in each round it came to 316 kB.

## The cause

A fold adds a total into its counter's sum only after its writer has closed it. Every start draws a new writer, and nobody closes the totals of the old one.

## What is left to try

No fix has been tried. A node could close its totals as it stops, which would not cover a crash. Or a new writer could close those of its disk's earlier ones, up to the last change that it has. That changes the fold, and must allow for a disk that is an old copy, whose writer went on beyond that.

## The test

`lab/bugs/testdata/restarts-leave-totals-in-counters`, on a real node, is expected to fail.
