# A depot's lost increment and its later lost set are retried by filter, and the increment is added to the set that had replaced it

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to the merge on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: one outage in which a depot's two conditional batches lose, and a retry of all.
Promise: Q8, a retry by filter leaves the latest value, with the increments that it had NOT seen; N2; rules-merge.md on the retry of a lost set.

Expected: 5 are sold, and the stock is then set to 100, so it is 100 after the retries. Got: 95, and nothing is listed.

Cause (by reading): editor.spareCopies (internal/crdt/retry_order.go) asks whether the set had seen the copy's new shard, not the
increment that it is a copy of. From 77eb84d1 on, editor.resetAsAtFirst (retry_sets.go) takes its place and does the same.

With --control there is no sale.

## The cause

Not the one guessed above. The note on a set's copy has the increments that its original had seen, and those count no more. But `State.sparedBy` excepted any that had lost since. That is right for a set which stood, and to which their retry would have been added. It did the same for a set that had lost with them.

## The fix

A set that has itself lost spares nothing that it had seen. That changes only what a retry records, and costs nothing. It begins with format 11 all the same, since the golden folds of formats 8 and 9 pin those notes. An operator who singles out the sale after the set's retry still has it added.

## The test

`TestARetryInBulkLeavesOutALostIncrementThatALostSetHadSeen`, in `internal/crdt`, has both orders, with and without epochs.
`lab/bugs/testdata/retry-by-filter-adds-a-lost-sale-to-the-stocktake-that-followed-it` stages it on real nodes.
