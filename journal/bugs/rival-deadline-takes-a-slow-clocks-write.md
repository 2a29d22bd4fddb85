# A shorter deadline from another depot destroys a write whose `ttl` a slow clock had cut short

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a write with a `ttl` by a slow clock, a concurrent and shorter `ttl` on the same document, and an epoch between the backlog and the postponement.

## How it showed

A review of [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md) staged it. A booking for two hours raced a deadline of one minute. With right clocks both depots' values are listed. Here the fold took them all.

## The cause

A fold did not wait for an unsure deadline that had a longer rival, on the ground that it takes nothing. But the rival then takes the document, and the slow depot seemed to have accepted that.

## The fix

A fold waits for every unsure deadline of the document that has passed.

## What it cost

A document whose unsure deadline is contested stays in the snapshot, hidden and listed, until its `ttl` has surely run out.

## The test

`TestARivalDeadlineDoesNotTakeWhatASlowClockMadeDue` in `internal/crdt`.
