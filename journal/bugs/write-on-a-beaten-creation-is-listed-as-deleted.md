# A conditional write is listed as `deleted`, not `lost-claim`, when the creation that it edited loses to a claim

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a claim that seemed to have lost, a new document in its place with a conditional write on it, and an epoch that lets the claim stand. Only the reason is wrong: the values are listed, and can be retried.

**Found by:** history 8952, and an earlier one that the reproduction retells.

## How it showed

In 8952, C created a document by a retry, without having heard of A's claim to the key. It then saw that claim lose, and patched its own document with a condition. An epoch made A's claim final. C's patch was listed as `deleted`, though no delete had raced it.

## The cause

The creation has lost to the claim, while the conditional write on it is still judged to stand. Values that stand in a document which does not are given the reason `deleted`. This is read from the two histories, and was not followed through the code.

## What is left to try

Nothing has been tried. The reason is stored by the fold, so a change belongs to format 9.

## The test

`lab/bugs/testdata/write-on-a-beaten-creation-is-listed-as-deleted` is expected to fail.
