# A deadline from a slow clock is never postponed if a later verdict brings it back into force

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a write with a `ttl` by a slow clock, and a claim on the same key whose verdict changes after that depot has learnt the time.

## How it showed

Random histories of [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md) met it in about one of 700. A booking had lost to a claim when its depot learnt the time, and stood again when that claim lost too. It then expired hours early, unlisted. It was the same when a renewal fell, or the postponement itself.

## The cause

The node went over its deadlines once, by the verdicts of that moment, and then forgot its error. That moment is when it has just come back, and verdicts are least settled.

## The fix

The node keeps the error, which no later leap changes, for as long as any of those deadlines may truly lie ahead. It goes over them again after a second, and then ever less often, down to every ten minutes. Folds spare the documents meanwhile, and a round that finds nothing wrong writes nothing.

Two smaller holes were closed by reading. A second restart no longer ends the doubt about a clock that seemed to have stood still. And writes made just as the clock leaps back count as made by the slow one.

## What it cost

Version 3 of the file `time`. Each round reads the documents that have deadlines, but only at a depot whose clock was slow. Until the next round, a document that comes back reads as expired.

## The test

`TestADeadlineThatComesBackIntoForceIsPostponed`, on real nodes, and those in `timerecord_test.go`, in `internal/daemon/node`. `TestASlowClockTakesNoValueBeforeItsTime` and `TestGoingOverADeadlineAgainWritesNothing` in `internal/crdt`. The leap back has no test.
