# A quarantined delete was listed as an entry with no values, and a retry by filter deleted the live document

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It could happen to anyone who retried by filter after a conditional delete had lost.

## How it showed

The command line listed `{}`. `quarantine retry --node` then deleted a document that held another depot's final claim.

## The cause

The list did not print `deletes`, and a filter retried such an entry like any other.

## The fix

The list says `(deletes the document)`. A retry by filter refuses the entry, with the code `conflict`, and so does the console when several are ticked. That is decided inside the write, so an entry that turns into a delete after it was listed is refused too. The console warns before it retries a single one.

A review undid the fix and saw the test fail. The console's tests pass in a browser.

## What it cost

A delete must be retried by its id, and `quarantine retry --all` exits with an error while one is listed.

## The test

`TestARetryInBulkDeletesNoDocument` in `internal/crdt`, `TestARetryByFilterDoesNoHarm` in `internal/server/httpapi`, and `TestTheListShowsWhatARetryWouldDo` in `internal/cli`.
