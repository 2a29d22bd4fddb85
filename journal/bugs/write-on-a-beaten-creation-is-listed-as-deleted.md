# A conditional write is listed as `deleted`, not `lost-claim`, when the creation that it edited loses to a claim

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a claim that seemed to have lost, a new document in its place with a conditional write on it, and an epoch that lets the claim stand. Only the reason is wrong: the values are listed, and can be retried.

**Found by:** history 8952, and an earlier one that the reproduction retells.

## How it showed

In 8952, C created a document by a retry, without having heard of A's claim to the key. It then saw that claim lose, and patched its own document with a condition. An epoch made A's claim final. C's patch was listed as `deleted`, though no delete had raced it.

## The cause

The verdict was wrong, and not just the reason. A batch's delete had ended the lost claim's document, so the later claim called it dead. It did not rest on that batch, and so stood beside the claim when the batch fell.

## What had been thought before

Nothing has been tried. The reason is stored by the fold, so a change belongs to format 9.

## The fix

From format 10 on, a claim falls with the batch whose delete kept an earlier claim out (`editor.noteDead`). The write is then listed as `lost-claim`, and no part of its batch stands.

## What it cost

One dependency in such a record.

## The test

Its tale is in `lab/sim/testdata/tales`.
