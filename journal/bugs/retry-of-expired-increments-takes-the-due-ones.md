# A retry or discard of expired increments takes their whole total, so a document that was renewed comes back without it

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a counter with an increment that raced its document's deadline, a retry or discard of that entry before an epoch has expired the document, and a renewal that arrives afterwards.

## How it showed

A depot added 100, and then 1 that raced a deadline. The 1 was listed as `expired`, and retried. A renewal then arrived from a cut-off depot, and the counter showed 1 and not 101.

## The cause

A retry or discard leaves a Taken, which is a reading of the writer's running total. It cannot leave out the start of that total, which was due and not in the entry.

## The fix

A Taken now has a start, if some of the total was due, and takes only the stretch from there on (`crdt/counter_stretch.go`). The counter, the quarantine and the fold all count what lies outside such stretches.
Adding the due part again as a new increment was rejected on paper, since two discards at once would add it twice.

The first report also named a plain field: if a discarded value had replaced one that was due, the document comes back with neither. That is as promised, since a client wrote over the one and an operator dropped the other.

A review played 80,000 stories of increments, deadlines, rival retries and discards, with a renewal that comes last. No increment was lost or counted twice. Without the fix, 3 in 100 lose some.

## What it cost

Such a Taken is twice as long. The cache does not add up the conditional increments of a counter that has one.

## The test

`TestSettlingIncrementsLeavesThoseThatWereDue` and `TestIncrementsThatADiscardLeftCanBeListedLater`, in `internal/crdt`.
