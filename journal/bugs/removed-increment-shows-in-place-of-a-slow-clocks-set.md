# A removed increment shows again, in place of a later set from a slow clock, when a delete of one of two merged creations loses

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes two creations of a key that merge, a delete of only one that loses, and a batch with a condition that sets a removed counter by a clock that is behind the removal. The set is listed as a conflict. With a right clock it shows, plus the deleted creation's increments. Write the field again.

**Found by:** a model that was testing [the fix for a fold that changed such a counter](epoch-brings-back-an-increment-that-a-retried-set-had-taken.md), of which this is what is left. The kind and rank are model-labelled.

## How it showed

A counter of 1 and 20 was removed, and then set to 300. Once the delete had lost it read 20, with 300 as a conflict. It used to do so only from the next epoch on.
With a right clock it reads 301: the set stands, but takes nothing from the deleted creation.

## The cause

The removal left a Reset in each creation. A write with a condition leaves deleted documents alone, so the set replaced only one of those. The other came back and beat it by its timestamp, but takes only its own creation's increments.

## What was tried

[A patch](../patches/removed-increment-shows-in-place-of-a-slow-clocks-set.patch) has a batch [act on the deleted document](put-that-repeats-a-count-gets-a-deleted-documents-increments.md), as a plain write does, in each counter that one change had reset in both creations. It passes the reproduction.
Of 3,000 variations on that tale, 1,223 failed without it and 15 with it. They are of three kinds. In the shortest of two, the removal lay only in the deleted creation, so the batch found no sign of it in its document. That of the third has a plain set by the slow clock, which the patch does not touch.

It was not kept. Besides those 15, the cache moves such a field to its annex once no plain write needs it (`Annex.storeField`), so a batch could write other entries from the cached document than from the whole. It has not met the simulator's histories.

## The test

`lab/bugs/testdata/removed-increment-shows-in-place-of-a-slow-clocks-set` is expected to fail.
