# After an epoch, retried increments that were due can be listed as expired

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** The retry had to have a `ttl`, its depot had to lift that, and another had to set a new one. The list had too much, and nothing was lost.

## How it showed

One of 9,000 tales of retries listed increments as `expired`, though the deadline had seen them.

## The cause

The increments were due because their retry had accepted a deadline. A fold lets a writer's later Expiry take the place of its earlier one, and notes what was due only for the totals that join the sum. A retry's total no longer joins it.

## The fix

The fold that makes a retry final notes that its increments are due (`folder.dueAfterFold`).

## What it cost

One small entry in such a counter.

## The test

`TestRetriedIncrementsStayDueAfterAFold` in `internal/crdt`.
