# An epoch can list increments that a retried value had replaced

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** A retry had to set a counter in a document that then expired and was written again, and the retried value had to be discarded or retried. The list had too much, and nothing was lost.

## How it showed

In one of 7,000 tales of retries, a fold added increments to an `expired` entry.

## The cause

When a copy is taken out of quarantine, its Reset goes with it. The list still counted what that Reset had seen as replaced. But a fold dropped it, if it only carried the cleared document over.

## The fix

The fold keeps such a Reset as a Taken (`folder.standingCounter`), as it does in a document that has ended.

## What it cost

If the document turns out to have been renewed after all, those increments stay replaced.

## The test

`TestAFoldListsNoIncrementsThatADiscardedCopyHadReplaced` in `internal/crdt`.
