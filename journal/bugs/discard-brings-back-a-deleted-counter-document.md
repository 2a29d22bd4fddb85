# Settling a quarantine entry brings a deleted document back, if two depots had retried the same increments

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took two retries of one entry that had only increments, a delete of one restored document, an increment in the other, and a retry or discard of that before the next epoch.

**Found by:** a tester of the merge, on real nodes.

## How it showed

Two depots retried one increment. One added to the restored counter, while the other deleted the document. The key was rightly absent, with the later increment listed. Once an operator discarded that, the key existed again, as `{}`, for good.

## The cause

A delete of one retry's copies ends the document that was created for [the other](delete-after-a-double-retry-is-undone.md). That End is not stored until a fold. It is worked out from the increments that both copies answer for.
The discard took over the first copy's increments, so the two had none in common any more.

## The fix

A retry or discard says whether it saw such an End. If so, what it takes over still ties the copies together (`copiedCounter.ties`).

## What it cost

One flag in a Settle.

## The test

`TestSettlingWhatRacedTheDeleteOfATwinBringsNoDocumentBack` in `internal/crdt`.
