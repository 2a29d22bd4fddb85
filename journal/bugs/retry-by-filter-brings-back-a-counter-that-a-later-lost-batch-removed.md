# A retry by filter brings back a lost increment of a counter which a later lost batch had removed

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an outage in which both batches lose, and a retry of all.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

One lost batch added 2 to a tally of 1, and the next removed it. After the retry it read 2.

## The cause

The note on a lost removal did not say which increments it had seen.

## The fix

[It does from format 11](retry-of-a-lost-removal-wipes-increments-that-it-never-saw.md), so their copies do not count.

## The test

`TestARetryInBulkLeavesOutALostIncrementThatALostSetHadSeen`, in `internal/crdt`.
`lab/bugs/testdata/retry-by-filter-brings-back-a-counter-that-a-later-lost-batch-removed` stages it on real nodes.
