# A depot's lost increment and its later lost set are both retried, and the increment is added to the set that had replaced it

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to the merge on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: one outage in which a depot's two conditional batches lose, and their retries by id, oldest first.
Promise: Q4, a retry writes over what is there; rules-merge.md, the retry of a lost set keeps the increments that it had NOT seen.

Expected: 5 are sold, and the stock is then set to 100, so it is 100 after the retries, as in f4a07a2b and just before these commits. Got: 95, and nothing is listed.

With --control there is no sale.

## The cause

editor.resetAsAtFirst (internal/crdt/retry_sets.go) takes only the shards that the original had seen.
The retry of the sale is a new shard, so the set spares it, though it had seen what that is a copy of.

## The fix

A set that is retried by itself also takes the copies of increments that its original had seen. [In bulk it still does not](retry-by-filter-adds-a-lost-sale-to-the-stocktake-that-followed-it.md). Only a retry does more work.

## The test

`TestARetriedSetTakesTheCopyOfAnIncrementThatItHadSeen` in `internal/crdt`. `lab/bugs/testdata/retried-stocktake-gets-a-sale-that-it-had-replaced` stages it on real nodes.
