# A depot's lost increment and its later lost set are retried by filter, and the increment is added to the set that had replaced it

**Status:** open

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



## The test

`lab/bugs/testdata/retry-by-filter-adds-a-lost-sale-to-the-stocktake-that-followed-it` stages it on real nodes.
