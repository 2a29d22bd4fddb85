# The receipt of a batch can name a change before the batch's last

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It was seen once in 9,600 simulated histories, for a batch that edited one much-written document three times; no write was lost.

## How it showed

A batch deleted one document with a condition, and patched a second twice and then deleted it. Its changes ended at number 251, and its receipt named 250.

## The cause

It has not been confirmed. Since [a batch's edits of a wide document are combined](bug-batch-on-a-wide-document-stops-all-writes.md), a step may make no change of its own, and the receipt and the log may then count differently.
The history has not been reduced, so the simulator could also be the one that is wrong.

## The fix

None has been tried.

## What it cost

Nothing yet.

## The test

The history that `lab/sim/testdata/open.txt` names for it, which is expected to fail.
