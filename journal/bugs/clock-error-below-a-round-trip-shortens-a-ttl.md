# A clock that is about a second wrong shortens a `ttl` by as much

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a clock that is off by under a second and a round trip, or that is set by under 2 s. A document may go, or a hold be taken over, that much before its deadline. Use a `ttl` that is well above that.

## The two histories

A and C have a round trip of 1.2 s. C takes a hold for 4 s, and stamps it by its own clock.

1. The clocks agree. Frames take 1 s from C to A, and 0.2 s back.
2. C's clock is 0.4 s slow. Frames take 0.6 s each way.

Every frame carries the same times, and arrives at the same reading of its receiver's clock. But the hold's real end is 0.4 s later, by A's clock, in the second.

## What is a choice

That binds errors up to half of a round trip, which on a busy satellite link is over a second. On a quick link the further second is a choice. Each step back starts a search for documents that are no longer expired, and each leap that is followed writes every deadline again.
[Larger errors](small-clock-error-shortens-a-ttl.md) are corrected.

## Why it is no limit

The two histories show only that a node cannot tell. It may err late in both, which frees no live hold. A node could expire another's document only at its deadline plus the known uncertainty of the clocks. That has not been tried.

## The test

`lab/bugs/testdata/clock-error-below-a-round-trip-shortens-a-ttl` is the second history, and is expected to fail.
