# A write from a slow clock was listed as expired, though the document that it saw lived on

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a key that was written again with a `ttl` after it had expired, and a write before the next epoch at a depot whose clock is minutes slow and has no witness.

## How it showed

One of 9,000 tales had a conditional batch stand in part, once the model looked for that among expired writes.

## The cause

To the slow depot the old document had not expired, and had merged with its successor. [A write passes over such a creation](slow-clock-writes-into-a-cleared-document.md), but it went by the merged document's deadline, which was the successor's.

## The fix

It goes by the old creation's own deadline too.

## What it cost

Nothing.

## The test

`TestABatchFromASlowClockWritesToTheDocumentThatLasts` in `internal/crdt`.
