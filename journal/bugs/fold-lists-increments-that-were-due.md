# A compaction lists, as `expired`, increments that were due to go with their document

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a counter in a document whose deadline was shortened, and an increment that knew only of the longer one.

**Found by:** the short round of the check against the promises, on real nodes.

## How it showed

The short round of the check failed in about one run of fifteen, once in CI. A document had expired, and its quarantine listed one increment that had raced the deadline. After the next epoch it listed five, under no writer's name. Nothing was lost, but a retry would have brought back increments that had rightly expired.

## The cause

A fold adds closed totals into a counter's sum, and keeps one note of how much of the sum is due, and by when. For a total whose writer knew only of a longer deadline, it moved that note's time to the longer one. Then nothing in the sum was due by the document's own deadline.

That had long been so, but a fold used to end a document as soon as its deadline had passed, so the listing was never seen to change. Since epochs [leave an unsure deadline for a minute](clock-that-stood-still-shortens-a-ttl.md), readers see such a document as expired while folds go on summing it.

## The fix

A total that raced the deadline stays out of the sum, under its writer's name, until a renewal has seen it. Once the deadline has passed no total joins. The note's time is therefore never later than the document's deadline.

A write that shortens a deadline now names all that it saw. It used to rely on what was due already, which an epoch that lacks the write may restate for the longer deadline.

## What it cost

A raced total keeps about 60 bytes until the document is renewed or expires. A write that shortens a deadline carries a note for each counter.

## The test

`TestAnIncrementThatRacedAShorterDeadlineIsListedAlone`, `TestAShorterDeadlineTakesTheIncrementsThatItSawThoughAnEpochSumsThem` and `TestAFoldDoesNotChangeWhatIsListed` in `internal/crdt`.
