# A counter that had passed 64 bits refused an increment whose result would fit

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took concurrent increments that each fitted, and whose sum did not.

**Found by:** a tester's lead.

## How it showed

Two depots each added a little over half of the limit. An increment of -100 then got 409 `overflow`, so only a set could bring the counter back.

## The cause

A counter beyond the limit refused every increment, without working out the result.

## The fix

It works out the result, and refuses only one that does not fit.

## What it cost

Nothing. No fold or format changes.

## The test

`TestACounterBeyond64BitsTakesAnIncrementWhoseResultFits` in `internal/crdt`.
