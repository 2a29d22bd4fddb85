# Postponing a deadline after a restart quarantines the depot's own batch, and all that was built on it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a slow clock, a batch with a condition and then a `ttl` on one of its documents, and a restart before the depot learns the time.

## How it showed

Random histories of [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md) met it in about one of 400. A batch that had no rival was listed as a lost claim. In others a batch that had fallen to the deadline came back.

## The cause

A deadline fells the batches that it had not seen, but need not name its own writer's. The copy was made by a new writer, and so seemed to have raced them.

## The fix

The copy says that it saw all that the first writer had done, and names the batches that have fallen to a deadline, as any renewal does.

## What it cost

About a dozen bytes in each postponement.

## The test

`TestAPostponementAfterARestartFellsNoBatchOfItsOwnDepot` and `TestASlowClockTakesNoValueBeforeItsTime` in `internal/crdt`.
