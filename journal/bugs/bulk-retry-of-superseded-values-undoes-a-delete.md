# A retry of superseded values by filter brings back documents that clients have just deleted

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes only plain use. While `quarantine retry --reason superseded` runs, about 1 in 300 confirmed deletes at the same node is undone: the document is back with only the superseded field (same read-then-write gap as the lapsed retry).

**Found by:** a model testing copies, lists and retries on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Promise: Q7, a retry by filter "skips values whose documents are gone" (docs/runbooks/quarantine.md#after-a-depot-returns;
  docs/formats/rules-api.md#retrying-an-entry).
What a user does: after depot2's outage the operator runs `tideline quarantine retry --reason superseded --node depot2 --prefix crane/`. Meanwhile
  clients of the same node delete some of those documents.
Expected: each document whose delete got 200 is gone, in whichever order the two came.
Got: some are back, with the superseded field alone: {"v": "depot2"}. Nothing is listed.

## The cause

internal/daemon/lists/restore.go, Lists.restoring, reads the document and finds it. operator.go, Lists.Restore, then writes a patch with no
  condition, which creates the document if a delete was committed between the two, or was waiting for its sync at the read.
Shown in 4 runs of 4. With --control the deletes finish before the retry begins, and none is undone.

## The fix

A retry is now one change, which is checked, written and settled under the writers' lock, by the code that retries quarantine entries (`crdt.Change.RetryKept`). [Journal 370](../370-one-retry.md) has the options and the cost.

## The test

`TestARetryInBulkLeavesALaterDocumentAlone` in `internal/crdt` states the rule.
`lab/bugs/testdata/bulk-retry-of-superseded-values-undoes-a-delete` stages it on real nodes.
