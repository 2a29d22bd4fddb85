# A batch on a wide document passed for a single edit, and could be listed as part of an earlier claim

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a batch of conditional edits to one document of over 1,024 fields, straight after a claim on the same fields, and both losing to a rival.

**Found by:** the merge's random histories, in four of 2,000.

## How it showed

Of 2,000 random histories, four ended with another quarantine when a batch's edits were combined than when they were made in turn. In one, a claim and the batch after it were one entry, and not two.
The other three came of [a removed counter that was not listed](losing-write-omits-the-counter-that-it-removed.md).

## The cause

Combined edits each take a change number, but the transaction's record ended at the last edit that was really made. With only one, it looked like a single claim, which may extend its writer's last transaction.

## The fix

The record now spans the numbers of the combined edits too (`Change.Combined`).

## What it cost

Nothing.

## The test

`TestCombiningChangesNoOutcomeOfAHistory` in `internal/storage/store`, which now always plays those four histories. This one is 1044.
