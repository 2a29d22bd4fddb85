# A retry drops an increment that its entry lists

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a set of a counter that had seen an increment whose batch then lost, and retries of both, after a delete or a deadline had quarantined the set.

**Found by:** a tester of the core, on real nodes.

## How it showed

A set to 100 had seen a batch add 5. The batch lost, and its retry made the counter 105. The document then raced a deadline, and was listed with 105. The retry of that wrote 100, and the 5 was nowhere.

## The cause

A copy of a set takes the copies of whatever increments its original had seen. That is right for those which the original would have taken. But an increment that has lost is written afresh by its retry, and adds to a set that saw only the first.

## The fix

The note on a copied set lists the increments that it had seen and that have lost since, or have been retried beside it. The copy leaves those (`State.sparedBy`).
If the set has been retried, a retry by filter of the lost batch itself [takes its increments for replaced](retry-by-filter-adds-a-lost-sale-to-the-plain-stocktake-that-followed-it.md). A retry by its id adds them.

## What it cost

A byte in each such note, and about 50 for each of those increments.

## The test

`TestARetriedSetDoesNotTakeAnIncrementThatHadLost` in `internal/crdt`.
