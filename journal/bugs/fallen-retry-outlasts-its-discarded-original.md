# A retry that has fallen stays listed, though its own depot has discarded the write that it retried

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a retry of part of a lost batch, an epoch that makes that batch stand after all, and then a discard of the part. An empty `lost-claim` entry is left for the retry. Discard it too. Nothing is lost.

**Found by:** one of 20,000 mutated tales.

## How it showed

B's batch put an empty document that A had deleted, and so lost at A, which retried that part. An epoch without the delete then made the batch final, and A discarded the part's entry. The retry was still listed, with no value in it.

## The cause

A fallen retry is listed if a discard has taken its original, since that discard may not have known of it (`State.hasLostItsOriginal`). This one did.

## The fix

From format 10 on, a discard strands no value of an earlier retry by its own writer, which it knew of.

## What it cost

Nothing.

## The test

Its tale is in `lab/sim/testdata/tales`.
