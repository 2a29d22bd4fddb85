# After a delete has lost, a counter's removal beats a later set, and a compaction brings back an increment that it had taken

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It has shown in two simulated histories, in format 10. It took a delete that lost, a set or removal of a counter in the key's next document, and then another at a depot whose clock was behind. A set that loses so is listed as a conflict. Write the field again.

**Found by:** histories 6604 and 6831 at `a64bb8a5`. The kind and rank are model-labelled.

## How it showed

A counter showed its increments alone, with the last set as a conflict. A fold then added to it an increment that the removal had taken.

## The cause

It comes from [letting an edit reach the hidden document](second-write-after-a-lost-delete-gets-the-old-fields-and-count.md). The removal left a Reset in its own document, and another in the hidden one. The later set replaced only the first, since nothing seemed left to replace in the hidden one (`State.isAnOldSet`).
When the delete lost, the second Reset was the latest set by its timestamp. The first still spoke for it (`State.seenBySet`), until the fold dropped that. [A retried set](epoch-brings-back-an-increment-that-a-retried-set-had-taken.md) meets the same last step.

## What is left to try

No fix has been tried. A set could also name a hidden Reset that is not older than itself. And only a live Reset should speak for a set.

## The test

`lab/sim/testdata/open.txt` expects those histories to fail. It needs a reproduction that does not depend on a seed.
