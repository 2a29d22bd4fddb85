# `carry-over` deletes for good a document that had only expired on the forked side

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a fork in which an older document got a deadline, which passed before the carry-over.

**Found by:** a model following the runbooks on real nodes. The kind and rank are model-labelled.

## How it showed

The step was `deleted`, and the value was then in no list.

## The cause

The plan took any document that had gone for a deleted one. Its lapsed value was passed over, since both sides had the change that wrote it.

## The fix

If the forked side has a lapsed value by a write that the kept document shows, that document gets the deadline, and so lapses there too. That costs nothing.

## The test

`TestWhatExpiredOnTheForkedSideLapsesOnTheKeptOne`, in `internal/cli`.
`lab/bugs/testdata/carry-over-turns-an-expiry-into-a-delete-and-keeps-no-lapsed-value` stages it on real nodes.
