# A write that reads the time just as slow neighbours put it back gets a deadline that is never postponed

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a write with a `ttl` in the very instant at which neighbours with slow clocks outvoted its depot.

**Found by:** a developer, by reading.

## How it showed

It was found by reading, and a test confirmed it.

## The cause

A write asked whether the node was sure of the time, and then read the time. Both could change in between.

## The fix

It asks before and after, and the deadline is unsure if either answer says so.

## What it cost

One more reading of the clock for each group of writes.

## The test

`TestADeadlineIsUnsureIfTheTimeWasOnEitherSideOfItsReading` in `internal/storage/store`.
