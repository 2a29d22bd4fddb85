# Each crash of a depot leaves a running total, for good, in the counters that it had just incremented

**Status:** open

**Rank:** 3, broken promise

**Exposed:** The counters that a depot has incremented since the last compaction began, when that depot is killed or loses power. Values stay right, and the snapshot grows by a few bytes for each such counter and crash.

**Found by:** the fix for [clean restarts](restarts-leave-totals-in-counters.md), which does not cover this.

## How it showed

As that bug did, with the node killed in each round. Such a total also travels again in each difference that changes its counter.

## The cause

A fold adds a total into its counter's sum only after its writer has closed it. Every start draws a new writer, and one that has crashed closes nothing.
A depot in touch [closes its totals](../242-closing-totals-sooner.md) whenever it has come to 4,096 more counters, which usually bounds what one crash leaves.

## What is left to try

The next writer could close them, up to the last change on its disk. But it cannot tell a crash from a disk that was rolled back, whose writer went on and gave its later totals to a depot that is now away.
Those include the increments that were summed, and would count them twice. So the merge would first need a rule that lists such a total instead.
The witness outside the disk now tells most crashes from a rollback. It was not used: a snapshot with memory restores it too, and a few wasted bytes would then become a wrong count.

## The test

`lab/bugs/testdata/crashes-leave-totals-in-counters`, on a real node, is expected to fail.
