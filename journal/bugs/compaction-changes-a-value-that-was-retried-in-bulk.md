# A compaction changes which of two values shows, after both were retried by filter

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took two depots that retried values of one field by filter, while a third wrote over those values and then removed or deleted its own. Only builds since `62c08fd1` had it.

**Found by:** a tester of the merge, on real nodes.

## How it showed

Every node showed the older of the two values. After an epoch, with no further write, they showed the newer. A random test then found that two replicas could also differ until that epoch.

## The cause

It came with [the fix that ranks such copies by their originals](two-bulk-retries-show-the-older-value.md). That passes over an original which was written over, and went by any value that named it.
But a value that its own writer has removed is dropped by a fold, and from a run. So some readers had that evidence, and others did not.

## The fix

Such a value no longer counts (`State.wasOverwritten`), as it does not in any other rule.

## What it cost

Nothing.

## The test

`TestAFoldDoesNotReorderTwoRetriesInBulk` in `internal/crdt`, and `TestNoFoldOrRunChangesWhichRetryInBulkShows`, which failed 3 of 1,500 random stories before.
The reproduction is `lab/bugs/testdata/compaction-changes-a-value-that-was-retried-in-bulk` (at `ad775b05`).
