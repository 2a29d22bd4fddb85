# `status --wait` at a busy depot raised a false alarm that a copy had gone, and stalled for ten seconds

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Only builds between `ec9fdd7` and this fix had it.

**Found by:** a tester who attacked [the fix to confirmations](confirmation-goes-by-an-answer-on-its-way.md), on real nodes.

## How it showed

With no fault, a depot said that the second copy of its neighbour's superseded values had gone.

## The cause

During a confirmation the depot ignored what its neighbour said unasked, but kept that neighbour's earlier answer. The list grew past that answer, so the neighbour seemed to lack some of it.

## The fix

Unasked word that differs from an answer discards that answer, and the depot asks again.

## What it cost

One more question. Before this fix, the tester's waits at busy depots took a median of 8.8 s where they had taken 5.1. They have not been timed since.

## The test

`TestWordThatWasOnItsWayDoesNotConfirmACopy` in `internal/daemon/superseded`.

The lists have since been [replaced](../135-segments-for-values-kept-aside.md), and the tests of their old workings went with them. The nearest now is `TestAConfirmationDoesNotGoByAKeepersOldWord`.
