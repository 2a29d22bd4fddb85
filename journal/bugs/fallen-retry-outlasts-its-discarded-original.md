# A retry that has fallen stays listed, though its own depot has discarded the write that it retried

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a retry of part of a lost batch, an epoch that makes that batch stand after all, and then a discard of the part. An empty `lost-claim` entry is left for the retry. Discard it too. Nothing is lost.

**Found by:** one of 20,000 mutated tales.

## How it showed

B's batch put an empty document that A had deleted, and so lost at A, which retried that part. An epoch without the delete then made the batch final, and A discarded the part's entry. The retry was still listed, with no value in it.

## The cause

It has not been traced. The retry has no write left to stand for, so the model finds no cause for its entry.

## The test

`lab/bugs/testdata/fallen-retry-outlasts-its-discarded-original` tells the tale, and is expected to fail.
