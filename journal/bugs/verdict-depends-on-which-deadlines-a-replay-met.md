# Two depots with the same writes give a batch different verdicts, after a deadline has been renewed

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Rare: a batch must fall to another depot's deadline on a document that the batch's own depot created apart from it, and that depot then renew the document.

## How it showed

A review of [the rule for deadlines](deadline-tears-a-provisional-batch.md) found it by reading. A depot that had taken the two deadlines one by one held the batch lost.
One that took them together, or had restarted, let it stand. So did the next fold. Every fold starts afresh, so the swarm could not fork.

## The cause

To save time, a batch passed over the documents that had only its own writer's deadlines. But a replay notes just the latest of the deadlines that reach it together, so that list depended on how they arrived.
And a writer's own renewal can matter, since it names the batches that must stay fallen.

## The fix

Whether a deadline is passed over now depends only on the one that governs (`exemptWriter` in `crdt/deadline_shortening.go`). One that names fallen batches never is.

## What it cost

While some batch on a key has fallen to a deadline and no epoch has decided it, a depot's batches also look at its own later creations of that key.

## The test

`TestABatchHasOneVerdictWhicheverDeadlinesAReplayMeets` in `internal/crdt`.
