# A conditional write that lost was listed without its removal of a counter, so a retry left the counter in place

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a field that had only ever been incremented, and a write that removed it and then lost to a rival claim: a conditional put that left it out, or a plain edit in a batch with a condition.

**Found by:** the merge's random histories.

## How it showed

Three random histories had another quarantine when a batch's edits [were combined](combined-edits-change-a-quarantine-entry.md). Each removed or set a counter twice, and only the second time left a trace in the list.
With one removal, the entry lacked the field. If that was all that a batch did to the document, the document had no entry.

## The cause

The quarantine lists a transaction's removal if it claimed that field, or wrote a `Removal` there. A `Removal` was written only if there was a value to name. Increments are taken away by a `Reset` alone.

## The fix

A transaction that takes away a counter's increments always writes a `Removal` too, even one that names nothing. Retries are as they were.

## What it cost

One more entry for such a removal, until the next epoch.

## The test

The story "a losing put lists the counter that it left out" in `internal/crdt`, and histories 1006, 1380 and 1490 of `TestCombiningChangesNoOutcomeOfAHistory` in `internal/storage/store`.
