# A retry by filter can replace increments that were retried earlier, though the set that it writes had not seen them

**Status:** open

**Rank:** 3, lost data

**Exposed:** It can happen only if you retry a deleted counter's increments, and then retry by filter a later set of that counter which another depot brings afterwards.

## How it showed

One depot added 1 to a counter of a deleted document, and another then set it to 100 without having seen that. Retried together they give 101. If the increment is retried before the set arrives, they give 100.
Increments are also dropped if an object that was written later is retried first, and still later increments then bring the counter back.

## The cause

Increments that are listed beside a set cannot have been seen by it. Once they have been retried, a fold drops the set's record of what it saw, so nothing says whether a late set had seen them. The retry then goes by the times.

## The fix

Adding them always was considered, and would count them twice if the set had seen them. What is left to try: a fold keeps the `Reset` of a quarantined set, and a retry's note names its last increment.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/bulk-retry-drops-increments-that-a-late-set-had-not-seen`.
