# A restored depot listed superseded values that were settled, while all the keepers of its list were away

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a depot that was restored from a backup, or put back to an old disk, while every depot with a copy of its list was away.

**Found by:** the developer of [the fix for restores](restore-brings-back-settled-superseded-values.md), by reading.

## How it showed

A depot had settled two of five values, was restored while its keeper was stopped, and listed all five.

## The cause

The swarm was told how far each copy went only when values were added, and not when they left. So the old list passed for whole.

A discard was also answered before it was synced, so a power cut could undo it.

## The fix

The swarm is told of the records of leaving too, and `status --wait` waits for that. A list that lacks some is then short, like one that lacks values: it is refused, reads at its depot are stale, and an alarm names the keepers. A discard is synced.

[Other cases](settled-superseded-value-is-listed-again.md) remain.

## What it cost

The values that are not settled are refused too, until a keeper is back. If every copy that has those records is gone, the alarm says that values have been lost though none has, and `tideline losses clear` ends the refusal.
A depot makes one more change for each visit that tells its keepers of settled values, which is at most one a minute unless an operator is discarding. Each discard takes a sync.

## The test

`TestAListThatLacksWhatWasSettledIsRefusedUntilItsKeeperIsBack` in `internal/daemon/node`, and `TestADiscardIsSynced` in `internal/daemon/superseded`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestAnOldListLeavesOutWhatWasSettledWhileItsKeeperIsAway`.
