# Increments are listed as `expired` though the batch that set the deadline had seen them, if an earlier claim with a `ttl` loses

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a conditional write with a `ttl` on a document with a counter, then a batch with a longer `ttl` and a claim on another key, and the first of those losing. Nothing was lost. It stays so until the swarm has moved to format 10.

**Found by:** the scenario `deadlines`, in one of five runs on real nodes. The kind and rank are model-labelled.

## How it showed

One batch's increment was listed as `expired`, while its claim on another key stood. That breaks P50.

## The cause

A deadline names the increments that it has seen only if they are not due already. These were due only by the word of the claim that lost.
[An earlier fix](renewal-leaves-a-sum-to-a-claim-that-falls.md) mended that for plain writes, and took any transaction to fall with that claim. A batch whose claims are on other keys does not.

## The fix

Only a claim on the document itself, which rests on all that it found there, may leave the increments to an undecided claim.

## What it cost

Up to two of a depot's batches in an epoch write one more entry for each counter of the document. It names each writer of that counter, as the first deadline's does. At first all of them did, and [each was slower than the last](batch-that-renews-a-document-with-counters-gets-slower-each-time.md).

## The test

`TestABatchMakesDueWhatOnlyALoserHad`, in `internal/crdt`.
