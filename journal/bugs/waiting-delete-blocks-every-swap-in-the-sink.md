# One waiting change kept every swap in a sink's table waiting

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a unique index on a sink's table, and a waiting change whose row may not be emptied. No document was affected.

**Found by:** a tester who tried to break the newest fixes, on real nodes.

## How it showed

A bill referred to a booking by its number, so that booking's delete waited. Two other bookings then swapped cranes, and their rows stayed out of date for as long as the bill existed. The log said that they waited.

## The cause

To make a swap, the sink emptied the rows of all waiting changes in one statement, and gave up if that was refused.

## The fix

A row that may not be emptied is left as it is, and the others go on. The writes that follow are still all or none, so no row stays empty.
A deferred constraint does not say which row it refuses. So if nothing gets in, the sink tries once more with every constraint checked at once.

## What it cost

While changes wait, each try of them takes more statements: in PostgreSQL about twice as many, and more if their rows may not be emptied.

## The test

`TestSinkSwapsBesideARowThatCannotBeEmptied` in `e2e`.
