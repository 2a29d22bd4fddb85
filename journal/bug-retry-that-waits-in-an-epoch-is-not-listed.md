# A retry that an epoch holds without what it builds on is neither shown nor listed

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It takes a retry that reaches an epoch before the write that it retries; its values show once the rest arrives, and stay hidden only if every disk that had the rest is lost.

## How it showed

The model failed on it, and was given an allowance, `awaitsItsEntry`. A review found that the contract has none: a write is listed as `orphaned` while an epoch holds it without what it builds on. A put in the retry's place is.

## The cause

The quarantine leaves out every retry that does not stand, as its values are still in the entry that it retries. That is untrue at a depot which lacks that entry.

## The fix

None has been built. Simply listing it was rejected on paper: a retry of that orphan, and one of the first entry, would count its increments twice.

What is left to try: list it while its entry is missing, and have a retry of it claim the first entry too. Then take `awaitsItsEntry` out of `lab/model`.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/retry-that-waits-in-an-epoch-is-not-listed/run`, which is expected to fail.
