# After an epoch, a replaced set of a counter acted as a removal, or brought increments back

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It could happen if a depot with a slow clock set a counter, and either an epoch lacked the document's creation or two depots had created it.

## How it showed

A field that should have been 600 was absent, with 600 as a conflict. In another story a removed counter showed 1.

## The cause

A set is a value and a `Reset`, and a `Reset` alone is a removal. The fold of an orphan kept a replaced `Reset` and dropped what had replaced it. A withdrawal took a set's `Reset` only from its value's incarnation, and a sift did not take it at all.

## The fix

The fold drops an orphan's replaced `Reset`s, as it does a standing document's. A withdrawal names the set's `Reset` in every incarnation, and a sift leaves such values to a withdrawal.

A review undid a part of the fix, and saw the test fail. It tried no variants.

## What it cost

A returning depot sends its beaten sets of counters, where a sift used to spare it that.

## The test

`TestAReplacedSetLeavesNoRemovalBehind` in `internal/crdt`.
