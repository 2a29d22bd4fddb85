# A retry by filter wrote an older value over a newer one that had been retried before the older arrived

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It could happen if depots that had edited one deleted document returned one by one, and the operator retried by filter after each.

## How it showed

A review of [the first fix](bulk-retry-lets-an-older-value-erase-a-newer.md) compared retries in bulk with what the same writes give when nothing deletes their document. With the entries arriving one by one, 833 of 3,000 random cases with no counters differed: the newer value was gone, and not listed.
It also found that an older string erased later increments, even when both were listed together.

## The cause

A retry noted the time only of those values that had a rival in the quarantine just then. And a note of increments outdated no value, as if every value could be added to.

## The fix

A retry notes every value. Where there is no rival yet, the note is no later than the retry, so that a fast clock outdates no later write. Later increments outdate a value that they cannot add to.
[Some increments were still lost](bulk-retry-drops-increments-that-a-late-set-had-not-seen.md).

## What it cost

Space. The mark of a retry, which a snapshot keeps for good, has about 15 bytes and the path for each field that was retried. That is counted from the format.

## The test

`TestARetryInBulkYieldsToOneMadeBeforeItsEntryArrived` and `TestARetryInBulkLeavesEachFieldItsLatestValue` in `internal/crdt`.

A review tried wrong clocks, and sets that had seen some increments. The notes could [drop a newer value](bulk-retry-drops-a-value-for-the-one-that-it-replaced.md), and [count an increment that a set had replaced](bulk-retry-counts-an-increment-that-a-late-set-had-seen.md).
