# A superseded value that is retried while it is both listed and still a conflict stays on the list

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes to the merge, and format 10, on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: an outage, and a retry soon after the epoch that lists the value.
Promise: Q4, a retry takes the entry off the list at every depot; K2.

Expected: the list is empty. Got: the retry answers 200, and the entry stays, through an epoch. A second retry gets 404 and removes it.

With --control the retry waits until the conflict has been withdrawn.

## The cause

34c623de is incomplete. By reading, Lists.Restore (internal/daemon/lists/restore.go) skips lookUp if findConflict finds the value,
so it writes no mark. f4a07a2b leaves it listed too, and there the second retry wrote over a newer value, which no longer happens.

## The fix

The retry of a conflict works out its mark from the document, and writes that in the same change. To look it up in the list was rejected, since that waits for its holders, and misses a value that is being listed just then.

## The test

`TestARetryOfAConflictThatIsListedAlreadyTakesItOffTheList` in `internal/daemon/node` fails without the fix.
`lab/bugs/testdata/retried-superseded-value-stays-listed` stages it on real nodes.
