# One small query stopped all other scans for minutes, even after its client had gone

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes a costly `$regex`, or a long `$in` or `$all` against long arrays.

## How it showed

After a query of 463 bytes, whose client hung up, a scan of one document got no answer in 45 s.

## The cause

A page's bound counted documents and bytes, but not the selector's work, and nothing looked for the client while documents were matched. Lists, and `fields`, cost the product of their length and the document's.

## The fix

Matching is metered. It looks for its client every few milliseconds, even within one expression. A page ends with a `next` after about a second of matching, and a selector that needs over 5 s for one document gets 400.
Lists are sets and `fields` is a tree, so each costs the sum of the lengths.

## What it cost

A costly query takes more pages. One query can still hold the turn for up to 6 s, and many clients can each do so.

## The test

`TestACostlySelectorEndsItsPageEarlyAndMissesNothing` in `internal/daemon/derived`. `TestAMeterStopsAMatchWithinOneDocument` and `TestListsAndProjectionsCostTheSumOfTheirLengths` in `internal/base/selector`.

## The review

The reproduction holds. `TestAMeterStopsAMatchWithinOneDocument` fails if the meter is never checked, and if a long text is matched without it.

The first fix ended any page after a second of matching by the clock, so a stall of the machine cut a cheap page short, and `TestIndexedPageComesFromOneView` failed once under load.
Time now ends only a page that has also done much work. `TestAStallOfTheMachineDoesNotEndACheapPage` shows that.
