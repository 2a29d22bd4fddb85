# A batch that has a condition on one key, and renews a document with counters, gets slower each time

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** Plain use at one depot, until the next epoch. No release had it.

**Found by:** two models that were testing the fix below on real nodes. The kind and rank are model-labelled.

## How it showed

With 50 counters, the 600th batch took 37 ms of processor time, against 3.7 ms on a new key. A batch that also incremented went from 4.4 to 14 ms in 1,250 rounds.

## The cause

It was a regression, from [a fix that had not been timed](batch-that-outlasts-a-lost-renewal-lists-seen-increments-as-expired.md). Each batch's own `Due` is undecided too, so the next wrote another, in a slot of its own.

## The fix

A writer has at most two undecided ones in a field. The same runs now take 3.5 ms against 3.4, and 4.2 then 3.9.
That leaves [the first bug where both of those lose](third-batch-lists-seen-increments-as-expired-if-the-two-before-it-lose.md).

## The test

`TestBatchesThatRenewACounterStopMakingItDue`, in `internal/crdt`.
