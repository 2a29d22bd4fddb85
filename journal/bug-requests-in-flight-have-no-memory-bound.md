# Eight large batches, or about 220 slow readers, took a node past 4 GiB

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It takes many slow readers of large pages, or several batches of 16 MiB at once.

## How it showed

300 clients that were slow to take 15 MB each, by HTTP or by Redis, took the node past 4,096 MiB. So did eight batches of short fields.

## The cause

Each request had a bound, but all together had none. A batch was counted by its text, and is 30 times as large once parsed. Its share was given back when its client hung up, though the write stayed in the queue.

## The fix

Both protocols share one budget, in `internal/server/budget`. Half of the node's memory is for what a slow client can keep: answers, events, live queries, and Redis's commands, transactions and replies. A request that finds it spent gets 503 or `TRYAGAIN`, and changes nothing. As much again is for parsed writes, which are counted by their fields and wait their turn. Shares come back when the handler returns.
The first 128 KiB of each request is free, so small ones are served whatever others do.

This is not yet enough. Run at `619c296` on a machine of 32 cores and 128 GiB, with no limit set, each of the reproduction's three loads still took the node past 4 GiB. The budget grows with the memory that the node finds, which is the likely reason; that has not been confirmed.
The figures below are from a run on one core.

## What it cost

While slow readers hold the budget, others' large reads get 503, for up to two minutes at a time. Connections are still not limited. On one core the three loads now peak at 528, 386 and 1,992 MiB. One batch of two million fields still needs about 1.3 GiB by itself.

## The test

`TestSlowReadersHoldNoMoreThanTheBudget` and `TestLargeWritesAreParsedInTurnEvenIfTheirClientsHangUp` in `internal/server/httpapi`, and `TestRepliesAndTransactionsShareTheNodesBudget` in `internal/server/resp`. The reproduction is `lab/bugs/testdata/requests-in-flight-have-no-memory-bound`.
