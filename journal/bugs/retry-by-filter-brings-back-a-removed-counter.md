# A retry by filter brings back a counter that a lost batch had removed, if the removal is retried first

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a counter that one lost batch had started and another had removed.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

The remover's entries were retried, and then the other depot's. The fee of 200 was back. It is the same at f4a07a2b.

## The cause

The removal's retry found a counter that showed nothing, and wrote no Reset. So no set was there to take the copy of the increments.

## The fix

From format 11, the retry of a lost removal writes a Reset wherever its original had seen increments (`editor.removesAsAtFirst`). That costs such a retry one entry, and other removals one lookup in an empty map.

## The test

`TestLostRemovalsAreRetriedInBulkInEitherOrder`, in `internal/crdt`.
`lab/bugs/testdata/retry-by-filter-brings-back-a-removed-counter` stages it on real nodes.
