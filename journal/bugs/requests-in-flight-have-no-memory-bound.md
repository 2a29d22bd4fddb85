# Eight large batches, or about 220 slow readers, took a node past 4 GiB

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took many slow readers of large pages, or several batches of 16 MiB at once.

## How it showed

300 clients that were slow to take 15 MB each, by HTTP or by Redis, took the node past 4,096 MiB. So did eight batches of short fields.

## The cause

Each request had a bound, but all together had none. A batch was counted by its text, and is 30 times as large once parsed. Its share was given back when its client hung up, though the write stayed in the queue.

## The fix

Both protocols share one budget, in `internal/server/budget`. Half of the node's memory, and at most 768 MiB, is for what a slow client can keep: answers, events, live queries, and Redis's commands, transactions and replies. A request that finds it spent gets 503 or `TRYAGAIN`, and changes nothing. As much again is for parsed writes, which are counted by their fields and wait their turn. Shares come back when the handler returns.
The first 16 KiB of each request is free, and the rest of its first 128 KiB comes from a pool of 256 MiB, so a few large requests cannot crowd out ordinary ones. The HTTP port serves 16,384 connections at once.

At first the budget had no ceiling. On a machine of 32 cores and 125 GiB it came to 12 GiB of each kind, and all three loads still passed 4 GiB. The first 128 KiB of each request was then free too, with no limit on connections.

## What it cost

While slow readers hold the budget, others' large reads get 503, for up to two minutes at a time, and a larger machine no longer helps. About 2,300 slow readers do the same to reads of over 8 KiB. One batch of two million fields still needs about 1.3 GiB by itself.
On all 32 cores of that machine the three loads now peak at 962, 607 and 2,138 MiB.

## The test

`TestRequestsGetNoMoreOnALargeMachine` and `TestManyModestRequestsHaveABoundToo` in `internal/server/budget`, `TestSlowReadersHoldNoMoreThanTheBudget` and `TestLargeWritesAreParsedInTurnEvenIfTheirClientsHangUp` in `internal/server/httpapi`, and `TestRepliesAndTransactionsShareTheNodesBudget` in `internal/server/resp`. `TestClientsBeyondTheLimitOnConnectionsWaitTheirTurn` has the limit on connections.

## The review

A review ran the reproduction again, and saw both tests of the budget fail without their fixes. The limit on connections had [a fault of its own](idle-connections-shut-out-the-api.md).
