# A compaction brings back an increment that a retried set had taken

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It has shown in one simulated history. It took creations of one key that merged, a depot that removed a counter in one and retried a set of it in another, and the replacement of that copy. Nothing is lost; set or remove the field again.

**Found by:** history 996 at `a64bb8a5`. The kind and rank are model-labelled.

## How it showed

A document had no `n0` before a fold, and `"n0":65536` after it, with another version.

## The cause

By reading the entries on both sides of the fold: the counter's latest set was the removal, which had not seen the increment. Its writer's later Reset, that of the retry, spoke for it though it was no longer live (`State.seenBySet`). The fold dropped that Reset (`folder.standingCounter`), and the increment counted again.
We do not know whether format 9 does the same.

## The fix

From format 11 on, a Reset that has been replaced speaks for no set, so a read goes by what the fold will keep. The increment counts from the start, since the latest set had not seen it. It costs one comparison for each Reset.
To keep the Reset as a Taken was rejected: that would also keep the increments from a late set which had not seen them.

The increments may still be [ones that had been removed](removed-increment-shows-in-place-of-a-slow-clocks-set.md), and then show at once.

## The test

`TestAFoldKeepsACounterWhoseLatestSetIsReplacedInOneCreation` in `internal/crdt` comes to the same entries without a retry.
