# A postponed deadline lets expiry take writes that were made in sight of a longer one

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a slow clock, a longer `ttl` from another depot, a later write at the slow one, and then a shorter `ttl` that raced that write.

## How it showed

Random histories of [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md) met it once in 12,000. A patch that raced a deadline went with the document, and was not listed.

## The cause

A writer's deadline speaks for all its earlier writes. The copy is a new change, so it also spoke for those made since the original.

## The fix

The copy lists those changes as spared, unless they had accepted so early a deadline anyway.

## What it cost

A few bytes for each such change.

## The test

`TestAPostponementDoesNotSpeakForLaterWrites` and `TestASlowClockTakesNoValueBeforeItsTime` in `internal/crdt`.
