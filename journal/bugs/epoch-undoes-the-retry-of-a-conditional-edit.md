# An epoch undoes the retry of a conditional edit that raced a delete or a deadline

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a conditional edit that raced a delete or a deadline, and a retry or discard of it at a depot whose writes then missed the epoch that held the delete.

**Found by:** a tester of the merge, on real nodes.

## How it showed

A depot listed its conditional patch as `deleted`. An operator retried it, and a client patched the restored document. The majority then made an epoch that had the delete, and not the first patch.
After that the key was absent, the entry was back, and the second patch was listed as `lost-claim`. If the client had deleted the restored document, a second retry elsewhere brought it back for good.

## The cause

Such an edit stands for a while, in a document that is gone, and is listed with that. It falls as soon as an epoch has forgotten the document, and is then listed by itself.
The entry looks the same. But a retry fell with every transaction in its entry, since it would otherwise have left that one listed.

## The fix

A retry or discard names those transactions, and only waits for them. It takes them out of quarantine whatever their verdicts (`crdt/retry_settled_claims.go`).
It still falls with one that has a part outside the entry, such as increments that are listed apart.

To let the edit go on standing after the epoch was rejected. An epoch does not say how a document ended, so an edit that had lost to a conditional delete would have come to stand, and the retry of that would have fallen instead.

## What it cost

A few bytes in a retry for each conditional edit in its entry. Such a retry now also stands if the edit turns out to have lost to a rival.

## The test

`TestAnEpochDoesNotUndoTheSettlingOfAConditionalEdit`, `TestAnEpochDoesNotUndoTheRetryOfAConditionalEditThatRacedADeadline` and `TestSettlingLeavesAClaimThatWasNotInItsEntry` in `internal/crdt`.
The reproduction is `lab/bugs/testdata/epoch-undoes-the-retry-of-a-conditional-edit` (at `ad775b05`).
