# A retry or discard of expired increments takes their whole total, so a document that was renewed comes back without it

**Status:** open

**Rank:** 2, lost data

**Exposed:** It takes a counter with an increment that raced its document's deadline, a retry or discard of that entry before an epoch has expired the document, and a renewal that arrives afterwards.

## How it showed

A depot added 100, and then 1 that raced a deadline. The 1 was listed as `expired`, and retried. A renewal then arrived from a cut-off depot, and the counter showed 1 and not 101.
A discard does the like to a plain field: if the discarded value had replaced one that was due, the document comes back with neither.

## The cause

A retry or discard leaves a Taken, which is a reading of the writer's running total. It cannot leave out the start of that total, which was due and not in the entry.

## The fix

None has been built. [Plain values are spared](bug-discard-of-an-expired-entry-erases-a-renewed-document.md) by naming them, but part of a total has no name. Adding the due part again as a new increment was rejected on paper, since two discards at once would add it twice.

What is left to try: a Taken that also has a first reading, which the counter, the quarantine and the fold all give back. Or refuse to settle such an entry until an epoch has expired its document.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/retry-of-expired-increments-takes-the-due-ones/run`, which is expected to fail.
