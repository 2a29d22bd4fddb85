# A depot that knows its clock is wrong, and has nobody to ask, refuses writes with a ttl

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** If a depot's clock goes back, or leaps ahead, while it is out of touch, its writes with a `ttl` get 503 until it meets its neighbours or the clock is mended; it has an alarm, takes all other writes, and loses nothing.

## How it showed

In the scenario `clocks` of `lab/promises`, a node that was started with a clock an hour slow answered 503 to a put with a `ttl`, before it had met its neighbours.
P16 says that a node which is cut off accepts writes, with no 5xx.

## The cause

This is the price of the fix for [a worse bug](slow-clock-loses-writes-with-a-ttl.md), in which such a write was acknowledged and then lost. A deadline is stored as a time of day, and the node knows that it does not have one.

## The fix

The node takes the write, marks its deadline as unsure, and puts that off once it knows the time. That is [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md), which makes the refusal needless. The simulator no longer allows a 503 for a `ttl`.

A review found no write that is still refused. What it found in the postponing is told with that fix.

## What it cost

Nothing beyond that fix.

## The test

`TestADepotThatStartsBeforeItsEpochSetsUnsureDeadlines` in `internal/replica`, and `TestALoneDepotMendsItsDeadlinesWithItsClock` in `internal/daemon/node`.
