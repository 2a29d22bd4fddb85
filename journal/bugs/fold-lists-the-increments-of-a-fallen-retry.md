# A compaction listed increments that a delete had seen, if a retry that had copied them had fallen

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a retry of increments that then lost, in a document that had been deleted. Nothing was lost, but a retry of the new entry brought back deleted increments.

**Found by:** a tester who attacked the merge's latest fixes, on real nodes.

## How it showed

With all depots level and nobody writing, an epoch added `lost-claim {"n":16}` to the quarantine. A delete had seen that increment.

## The cause

A fallen retry's copy is listed if its original is gone, and may have been discarded by somebody who knew nothing of the retry. In a deleted document a discard of values can leave no trace, so there any missing original was taken for a discarded one. The fold drops a total that a delete has taken, and that looked the same.

## The fix

A snapshot keeps every discard of increments. So a missing total counts as discarded only if the key has such a discard.

It is enough that the key has one at all. That errs on the side of listing.

## What it cost

Nothing.

## The test

`TestAFoldDoesNotListTheIncrementsOfAFallenRetry` in `internal/crdt`.
