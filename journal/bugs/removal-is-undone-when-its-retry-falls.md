# A retried value that a client has removed comes back if the retry falls

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a retry of an entry that is not final, a removal of the retried value, and the entry's own write then landing after all; retry only entries that are final.

## How it showed

An operator retried an edit that a conditional delete had quarantined, and a client removed the field. The delete lost, so the edit landed and the field showed again. The same happens to a retried orphan if an epoch holds what it waited for before it holds the retry.

## The cause

The removal names only the copy. Twins stand for each other, but a copy does not stand for its original. This was so before twins too.

## The fix

A write that removes or deletes a copy also leaves a *farewell*, which names the original and takes it wherever it lands (`crdt/retry_farewell.go`). So does a set, while the original may yet land.
A farewell waits for the copy's document, as the rest of its write does. It takes nothing out of a conditional write that is listed, since that is retried whole.

## What it cost

One entry of about 50 bytes and a path for each retried field that is removed or deleted, kept for good as the retry's notes are. Documents that were never retried pay nothing.

## The test

`TestWhatIsDoneToACopyHoldsIfItsRetryFalls` in `internal/crdt`, and the reproduction `lab/bugs/testdata/removal-is-undone-when-its-retry-falls` (at `ad775b05`).
