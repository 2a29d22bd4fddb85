# Part of a batch that lost to a rival is listed as `expired`, and not as `lost-claim`

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes two rival batches that both write to another key, whose document has just expired. Nothing is lost, but a filter by reason finds only part of the batch.

**Found by:** one of 10,000 fresh tales at `29bf8451`. It fails at `a1062a8c` too. The kind and rank are model-labelled.

## How it showed

A batch created a lease and a meter that lived for a second. Two depots then each renewed the lease and wrote to the meter, in one batch. The loser's part on the lease was listed as `lost-claim`, and its part on the meter as `expired`.

## The cause

`quarantine.explain` gives that reason to a fallen write with an entry in an incarnation that ran out. The loser had itself found the meter expired, and as it cleared that away it made the meter's increments due. That entry was taken for a write which had raced the deadline.
So it took a counter in the expired document.

## The fix

From format 11 on, what a transaction leaves in an incarnation once it has itself cleared that away gives it no reason (`State.foundItExpired`). A fold writes the reason down, so earlier formats keep their rule.

## What it cost

One more search of the document, for each entry that would have given that reason. It does not depend on the number of writers.

## The test

The tale `a-lost-batch-that-cleared-a-counter-is-listed-as-lost` in `lab/sim`.
