# A batch with a condition stands in part, if it finds a document expired that had been renewed together with a newer creation

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a depot that lacked a renewal and created the key again, another that renewed the two merged creations, and a batch with a condition that had seen neither renewal. Nothing was lost. It stays so until the swarm has moved to format 11.

**Found by:** short random races, judged by the rules of the check from outside: see [journal 610](../610-why-deadlines-kept-failing.md). The kind and rank are model-labelled.

## How it showed

The batch's edit of that key was listed as `expired`, while its claim on another stood. That breaks P50.

## The cause

A batch falls to a deadline that it had not seen, unless it ends the incarnation in which that lies. This batch did, by taking it over. But the deadline had been set for the newer creation too, and went on governing that.

## The fix

The batch is spared only if it ends every incarnation that the deadline names. [A case with a third renewal](batch-is-torn-by-a-deadline-that-outlives-the-document-it-takes-over.md) remains.

## What it cost

Such a batch now loses whole, and judging it looks up each of those incarnations.

## The test

Two cases of `TestABatchFallsWholeToADeadlineThatItHadNotSeen`, in `internal/crdt`.
