# A late claim stands though the batch that it built on has lost, if their document was deleted

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Rare: a batch must lose to a delete, its entry be retried or discarded, and an epoch follow, all before a claim on that batch's values arrives.

## How it showed

One simulated history in some thousands broke the rule that a claim falls with what it built on. A conditional delete stood, and was listed nowhere, though the batch whose values it had read had lost.

## The cause

A fold forgets a lost batch once its entry is settled, but leaves a trace for the claims that may rest on it. It did that only in a document that stands.
A deleted document is also kept for late claims, while the epoch lacks something that the delete saw. Such a claim found the document and no trace, and took the batch to have stood.

## The fix

The trace is kept for exactly as long as a late claim is judged on its merits (`mayYetBeClaimed` in `crdt/fold.go`). So are a lost batch's increments.

## What it cost

A few bytes for each settled edit, until the epoch drops the deleted document.

## The test

The tales `claim-outlives-a-settled-batch-on-a-deleted-document` and `claim-outlives-settled-increments-on-a-deleted-document`, in `TestTalesThatOnceFailed` in `lab/sim`.
