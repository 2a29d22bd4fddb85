# A delete with a condition takes one document from a final batch, if 64 other writers' batches on it became final later

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Very rare: 64 writers must edit one document in conditional batches while cut off together, one of them then delete it with a condition, and that delete reach the swarm an epoch after their batches. An earlier batch's edit is listed as `deleted`. Nothing is lost.

## How it showed

A review of [the seals](conditional-delete-tears-a-final-batch.md) staged it from their limit.

## The cause

A document keeps the seals of its last 64 writers, and of any others from the same epochs. A claim that has seen all those batches meets no sign of an older one that it missed.

## The fix

At first a fold dropped seals even of the epoch in hand, so missing one batch among 65 in an hour was enough. To keep every seal would let a busy document grow with each restart of each depot.

Now seals are numbered in rounds, one for each fold that leaves any, and a conditional delete or deadline records the last round that its writer's epoch had.
If a later round than that may have been dropped, nothing can say whether the claim had seen those batches, so it falls. Rounds are counted, and not timed, because an epoch's time may be wrong.

## What it cost

A byte in the record of each conditional delete or deadline, and a few more if its document has seals.
Such a claim may now lose though it had seen every batch. For that it must arrive two epochs late, both of which sealed the document, and have seen the batches of 64 writers that its own epoch lacked. It is listed, and stands if it is made again.

## The test

`TestALateClaimDoesNotTearABatchWhoseSealHasBeenDropped` in `internal/crdt`.
