# A recovered entry removed other depots' fields, and left out some removals that were lost

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took a write that was given up and turned up later, and another depot's concurrent write to the same key. No release had it.

## How it showed

A lost claim of `{"mine":1}` raced another depot's `{"theirs":2}`. It was listed as `{"mine":1,"theirs":null}`, and a retry by filter erased `theirs`. A lost delete and new creation did the same to a concurrent edit.
And a lost removal of a counter was not listed at all if another depot had added to that, nor that of a value which had beaten another.

## The cause

[The trial merge](recovered-entry-omits-a-lost-delete.md) listed a removal for each field that would no longer show. But a field also stops showing if it goes to the quarantine, and a removed one may show what others wrote.

## The fix

A field that the trial would only send to the quarantine is left alone. A removal is listed if the lost changes took what the field shows, whatever would be left in it.

## What it cost

Nothing. Like any retry, that of such a removal writes afresh, and so also takes what has been added to the field since.

## The test

`TestARecoveredEntryRemovesWhatItsWriterRemovedAndNoMore` in `internal/replica`.
