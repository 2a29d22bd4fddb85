# To "restore" a lost delete from `outcome`, or from the console's Outcome page, deleted the live document

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a conditional delete that lost, such as the release of a hold, and an operator who followed the runbook for a depot's return.

**Found by:** a tester of the operator's tools, on real nodes.

## How it showed

The delete was listed as the value `{}`. The console offered to restore it, and the document was then gone from every depot, with another depot's final claim in it.

## The cause

[The quarantine had been made to say that an entry is a delete](retry-of-an-empty-looking-entry-deletes-a-live-document.md), but the outcome dropped that mark, and the entry's `ttl`.

## The fix

The outcome's values have `deletes` and `ttl`. The command shows them as `quarantine` does, and the console calls a delete a delete, in its table, on its button and in its question.

## What it cost

Nothing.

## The test

`TestAnOutcomeSaysWhatItsRetryWouldDo` in `internal/daemon/superseded`, and `e2e/console/outage.test.js`.
