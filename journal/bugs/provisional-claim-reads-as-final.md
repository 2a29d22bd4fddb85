# Two depots both read their rival claims as final

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** Any application that claims by removing something that was added since the last epoch, such as a job from a queue.

## How it showed

Two depots that were out of touch took the same job, and both at once read `"final": true`. One of them then lost.

## The cause

A document counted as final if its version was that of the epoch's copy. A removal leaves no mark on a version, so the claim brought it back to that one.

## The fix

A document is not final while any edit of it that may yet fall is in force. That includes a plain edit in a batch with a condition. The model now requires it of every conditional edit.

A review reran the reproduction, and saw the test fail with the fix undone.

## What it cost

One more pass over the entries, in a read of a document that has undecided transactions.

## The test

`TestADocumentIsNotFinalWhileAnEditOfItMayFall`, in `internal/crdt`.
