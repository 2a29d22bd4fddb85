# A depot with a right clock cuts its own deadlines short when its neighbours' slow clocks are mended

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a restart of most voters with slow clocks, and a write with a `ttl` at a right depot before it had heard them. No release had it.

**Found by:** a tester of the fixes for wrong clocks, on real nodes.

## How it showed

Three depots restarted. C was first, with a right clock, and took a booking for 30 minutes. A and B came up an hour slow, and were then mended. Seconds later the booking was gone from every depot, and in no list.

## The cause

It came from [a fix for fast clocks](fast-clocks-deadline-is-never-brought-forward.md). A and B outvoted C, which noted that it had been an hour fast. It waited to act on that until its clock agreed with the swarm's. But that also came true when the swarm's time returned to C's.

## The fix

That fix is undone: no deadline is made earlier than its write made it. An Expiry notes how far its depot has put it off, and only that much can be taken back. Even that is called off if the swarm's time leaps ahead again.

## What it cost

A fast clock's deadline stayed too late again, [until format 9](../266-a-ttl-keeps-its-length.md). An Expiry or Touch that has lists is a byte longer.

## The test

`TestADepotThatSlowClocksOutvoteKeepsItsDeadlines` in `internal/daemon/node`, and `TestAClockSeemsFastOnlyUntilTheTimeLeapsAheadAgain` in `internal/replica/walltime`, and `TestNoEpochTakesADocumentBeforeTheDeadlineThatItsMachinesClockGave` in `internal/crdt`.
