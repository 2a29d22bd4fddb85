# A rejoining depot refused writes and scans with 503 when its clients sent a burst

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It could happen to any node with more than 5 s of writes, or 256 pages, waiting.

## How it showed

Of 600 batches a rejoining depot refused 228, and of 400 queries 115. A client that had no part in the burst was refused too.

## The cause

The queues had bounds, and shed load by design.

## The fix

No queue refuses a client that is waiting. Small writes overtake all large ones but the first. A write that has waited 5 s is dropped only if its client has gone.
At most 4,096 small writes are parsed at once, beside the budget for large ones. A write that finds the memtables full waits for the flush, unless that has failed or taken a minute.

## What it cost

Under overload, answers come late. Reads of one kind take turns in the order in which they came, so a small scan waits behind a burst of queries. Each waiting client keeps its connection, and up to 64 KiB of its request.

## The test

`TestOverloadCostsTimeAndNoAnswers`, `TestASmallWriteDoesNotWaitForABurstOfLargeOnes` and `TestWritesWaitForASlowFlush` in `internal/storage/store`, and `TestEveryReadThatStillWaitsHasItsTurn` in `internal/replica/front`.
