# Replicas with the same changes disagreed on a batch until the next epoch, if a retry reached one after the batch

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took three retries of two entries of one deleted key, a delete of one of them, and a batch with a condition on the restored document. Only builds that had the fix for [a lesser bug](batch-falls-to-the-delete-of-an-unrelated-retry.md) had it.

**Found by:** a tester of that fix, on real nodes.

## How it showed

One depot got the batch before one of the retries whose creations made up its document. There the batch stood, and at the others it was `lost-claim`. No depot said that it was stale. The next epoch ended it, by changing what the first depot showed.

## The cause

That fix spared a batch if the deleted retry shared no original with any creation of the batch's document. A creation that had yet to arrive seemed to share none, and its arrival did not have the batch judged again.

## The fix

That fix is undone. The verdict again depends only on the batch's record and on the retries that the delete took.

## What it cost

The lesser bug is open again: such a batch may fall for nothing, though alike at every depot.

## The test

`TestABatchOnATwinHasOneVerdictInAnyOrderOfArrival` in `internal/crdt`.
