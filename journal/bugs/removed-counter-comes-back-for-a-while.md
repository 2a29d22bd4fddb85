# A removed counter came back for a while, if one clock was a few seconds off

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It could happen briefly, if a counter was set or removed three times and one of the depots had a clock that was off.

## How it showed

A replica that had the first and third of those writes showed 501 for a counter that had been removed.

## The cause

A write did not name a value or `Reset` that another writer's `Removal` had removed already. Where that `Removal` had yet to arrive, the old set was live, and won by its timestamp.

## The fix

In a counter, a write names such entries again.

A review found that the test still passed without the fix for sets, and added a story that shows that.

## What it cost

A few more bytes in a set or removal of a counter that others have set since the last epoch.

## The test

`TestARemovedCounterStaysRemovedWhateverTheClocks` in `internal/crdt`.
