# A retry by filter brings back a nested counter, though a later lost batch had removed the object around it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an outage in which both batches lose. Discard the increment's entry before you retry by filter.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

One lost batch sold 2 from `/stock/rope`, and the next removed `/stock`. After the retry the rope read -2. It is the same at f4a07a2b.

## The cause

[The fix for a removed counter](retry-by-filter-brings-back-a-counter-that-a-later-lost-batch-removed.md) was incomplete. The entry has the removal as one leaf, so its note had the object's path, and no sighting of the counters within. The same went for a value that was put in the object's place.

## The fix

From format 11, a lost claim that took an object's place is noted as a removal of each counter within (`editor.notesWithin`). If the sale is retried second, it does not make the object again.

It costs such a retry one note for each of those counters. Other writes, merges and rejoins do no more work.

## The test

`TestARetryInBulkLeavesOutALostIncrementWhoseObjectALostSetTook`, in `internal/crdt`, has both orders, with and without epochs.
`lab/bugs/testdata/retry-by-filter-brings-back-a-counter-whose-object-a-later-lost-batch-removed` stages it on real nodes.
