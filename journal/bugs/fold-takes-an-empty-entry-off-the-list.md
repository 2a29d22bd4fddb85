# A compaction takes an empty `expired` entry off the quarantine

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** A batch had to race a deadline, and a later batch of the same depot had to replace all that it wrote. The entry had no values, and nothing was lost.

**Found by:** the simulator, in a history with deadlines.

## How it showed

The quarantine listed `expired {}`. After an epoch, with no further write, it listed nothing.

## The cause

A write to a document with a deadline leaves a Touch. A transaction's has a slot of its own, until a fold keeps only its writer's last. The earlier one was listed meanwhile.

## The fix

A Touch that its writer has followed with another is never listed (`State.isSpentTouch`).

## What it cost

Nothing.

## The test

`TestAFoldTakesNoEmptyEntryOffTheList` in `internal/crdt`.
