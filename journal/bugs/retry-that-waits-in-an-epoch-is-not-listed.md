# A retry that an epoch holds without what it builds on is neither shown nor listed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a retry that reaches an epoch before the write that it retries; its values show once the rest arrives, and stay hidden only if every disk that had the rest is lost.

## How it showed

The model failed on it, and was given an allowance, `awaitsItsEntry`. A review found that the contract has none: a write is listed as `orphaned` while an epoch holds it without what it builds on. A put in the retry's place is.

## The cause

The quarantine leaves out every retry that does not stand, as its values are still in the entry that it retries. That is untrue at a depot which lacks that entry.

## The fix

Such a retry is listed as `orphaned`, less whatever shows or is listed elsewhere (`crdt/retry_stranded.go`). A retry of it is a twin of any other retry of the first entry, since [two retries are the same write](delete-after-a-double-retry-is-undone.md).
It also takes the first entry's increments, in case those turn up without their delete. The model's `awaitsItsEntry` is gone.

A review reran the reproduction, and retried orphans beside deletes, sets and discards with an epoch at every step. Each waiting retry was listed.

## What it cost

Nothing.

## The test

`TestARetryThatDoesNotStandShowsOrIsListed` in `internal/crdt`.
