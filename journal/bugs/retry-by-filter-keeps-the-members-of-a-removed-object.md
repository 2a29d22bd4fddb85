# A retry by filter keeps the members of an object that a lost batch had removed, if a later write into it is retried first

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took two lost batches, of which one removed an object and the other made it anew.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

One batch removed `cargo: {fish}`, and the next wrote `cargo: {oil}`. Retried in the other order, they left both. It is the same at f4a07a2b.

## The cause

The removal is one leaf of its entry. Any later copy beneath it outdated the whole of that.

## The fix

From format 11, such a leaf still removes the members that it had seen, and that nothing later has outdated (`earlierRetries.removalsWithin`). So does a value that had taken the object's place.
A member that it had not seen stays in that order, though it would go in the other. It costs one look through the object's entries for each outdated leaf of a lost claim.

## The test

`TestLostRemovalsAreRetriedInBulkInEitherOrder`, in `internal/crdt`.
`lab/bugs/testdata/retry-by-filter-keeps-the-members-of-a-removed-object` stages it on real nodes.
