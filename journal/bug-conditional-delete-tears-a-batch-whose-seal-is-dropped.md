# A delete with a condition takes one document from a final batch, if 64 other writers' batches on it became final later

**Status:** open

**Rank:** 3, broken promise

**Exposed:** Very rare: 64 writers must edit one document in conditional batches while cut off together, one of them then delete it with a condition, and that delete reach the swarm an epoch after their batches. An earlier batch's edit is listed as `deleted`. Nothing is lost.

## How it showed

A review of [the seals](bug-conditional-delete-tears-a-final-batch.md) staged it from their limit.

## The cause

A document keeps the seals of its last 64 writers, and of any others from the same epochs. A claim that has seen all those batches meets no sign of an older one that it missed.

## The fix

At first a fold dropped seals even of the epoch in hand, so missing one batch among 65 in an hour was enough. That is mended. To keep every seal would let a busy document grow with each restart of each depot.

What is left to try is that a fold notes the newest epoch whose seals it has dropped, and a claim the epoch that it was made on. One from before that epoch would fall.

## What it cost

Nothing yet.

## The test

There is only the expected failure, `lab/bugs/testdata/conditional-delete-tears-a-batch-whose-seal-is-dropped/run`.
