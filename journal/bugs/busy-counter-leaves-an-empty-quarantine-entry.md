# A busy counter with a time to live leaves an empty quarantine entry

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took over eight batches of one depot on a counter with a deadline, an epoch, and then a late delete or deadline. It came with [series](setting-a-busy-total-names-every-batch.md), and was in no release.

**Found by:** a tester of that fix, on real nodes.

## How it showed

Besides the twelve increments that had raced a delete, the quarantine listed `deleted {}`. A retry of that brought the document back, empty.

## The cause

A fold keeps a writer's word on the deadline while that writer has values in the document. It counted every total of a series as one, even those that it was adding to the sum. So the word stayed by itself, and was listed.

## The fix

Only a total that is held out of the sum counts (`folder.keepLifetimes`).

## What it cost

Nothing.

## The test

`TestASeriesThatHasJoinedTheSumLeavesNothingElseToList` in `internal/crdt`.
