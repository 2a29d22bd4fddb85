# A compaction lists increments that a set had replaced, once a retry of that set has been removed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a set of a counter that raced a deadline, its retry, a removal of the retried value, and an epoch that left the expired document for later. The list had too much, and nothing was lost.

**Found by:** the simulator, in a history with deadlines.

## How it showed

A fold added `expired {"n0":1}` to the quarantine. A set had seen that increment, and had itself been retried.

## The cause

To remove a retried value also takes its original, with the Reset that says which increments that had seen. The fold dropped that Reset. In a document that has been cleared, it was all that kept those increments off the list.

## The fix

The fold keeps such a Reset as a Taken, as it already did for that of a copy (`folder.standingCounter`).

## What it cost

One small entry, until a fold ends that document.

## The test

`TestAFoldDoesNotListWhatARetriedSetHadSeen` in `internal/crdt`.
