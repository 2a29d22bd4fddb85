# A compaction can add an empty `deleted` entry for a creation that had been retried

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes an empty creation that an epoch holds while it still waits, a retry of it into a claim's document, and a delete of that document. Discard the empty entry. Nothing is lost.

**Found by:** 2 of 25,000 mutated tales of retries.

## How it showed

A had B's second creation of a key, and not the delete before it. It claimed the key, retried that creation after an epoch, heard the rest, and deleted the document. The next fold listed B's creation again, with no values.

## The cause

The retry had settled the creation as part of its transaction. The fold made it a plain entry, which that Settle no longer reached.

## The fix

From format 10 on, the fold leaves a Settle beside such a creation.

## What it cost

One entry, for as long as the creation is kept.

## The test

Its tale is in `lab/sim/testdata/tales`.
