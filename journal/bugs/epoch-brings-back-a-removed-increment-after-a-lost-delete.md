# After a delete has lost, a counter's removal beats a later set, and a compaction brings back an increment that it had taken

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It has shown in two simulated histories, in format 10. It took a delete that lost, a set or removal of a counter in the key's next document, and then another at a depot whose clock was behind. A set that loses so is listed as a conflict. Write the field again.

**Found by:** histories 6604 and 6831 at `a64bb8a5`. The kind and rank are model-labelled.

## How it showed

A counter showed its increments alone, with the last set as a conflict. A fold then added to it an increment that the removal had taken.

## The cause

It comes from [letting an edit reach the hidden document](second-write-after-a-lost-delete-gets-the-old-fields-and-count.md). The removal left a Reset in its own document, and another in the hidden one. The later set replaced only the first, since nothing seemed left to replace in the hidden one (`State.isAnOldSet`).
When the delete lost, the second Reset was the latest set by its timestamp. The first still spoke for it (`State.seenBySet`), until the fold dropped that. [A retried set](epoch-brings-back-an-increment-that-a-retried-set-had-taken.md) meets the same last step.

## The fix

[An edit leaves no Reset in a deleted document](put-that-repeats-a-count-gets-a-deleted-documents-increments.md), so there is no second one to beat the set.

## The test

`TestASetBySlowClockReplacesARemovalThoughADeleteLoses` in `internal/crdt`.
