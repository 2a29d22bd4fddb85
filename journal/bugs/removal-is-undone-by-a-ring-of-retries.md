# A removed field comes back with its older value, if another depot retried the same two entries in the opposite order

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes two depots that are out of touch and retry the same two entries for one field in different orders, and a removal at one of them before they meet.

## How it showed

One depot retried `{"x":3}` and then `{"x":4}`, and removed `x`. Another retried 4 and then 3. The document ended as `{"x":3}`, though the removal had seen both values. In any other order it holds for both retries.

## The cause

A copy that was overwritten in [a ring](retries-in-opposite-orders-lose-both-values.md) never takes its twins, even once the value that overwrote it has been removed.

## The fix

A ring that has a way out is no ring: if a plain write has replaced one of its last copies, all the twins go. And a removal or a delete leaves [a farewell](removal-is-undone-when-its-retry-falls.md) to each original, which takes that out of any ring.
So it holds even if a retry followed the removal, or raced it.

## What it cost

See the farewells. A *set* that raced a ring's next retry still leaves the ring's values, since another retry may have written over that set.

## The test

`TestARemovalHoldsThroughoutARing` and `TestNoOrderOfRetriesLosesAValue` in `internal/crdt`, and the reproduction `lab/bugs/testdata/removal-is-undone-by-a-ring-of-retries` (at `ad775b05`).
