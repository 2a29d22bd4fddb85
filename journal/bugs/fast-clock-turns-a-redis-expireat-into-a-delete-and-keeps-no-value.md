# At a depot whose clock is fast, Redis's `EXPIREAT` deletes a document, and its values are in no list

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a depot that boots cut off with a fast clock, and a client that names a time between the true one and that clock's.

**Found by:** a model checking a record of clients against the promises. The kind and rank are model-labelled.

## How it showed

`EXPIREAT` for an hour hence, at a depot two hours fast, took the document from every depot.

## The cause

A time that had passed by the node's clock made the edit a delete, whether or not that clock had been checked.

## The fix

At an unchecked clock, only a time before the epoch's makes a delete. Any other becomes the deadline, so the values lapse and are listed.
We first made the deadline 1 ms away, which [lost the next write](redis-write-after-an-expireat-vanishes-at-a-restarted-cut-off-depot.md). [Zones](fast-clock-still-turns-expireat-into-a-delete-in-a-zone.md) have a rule of their own.

## The test

`TestATimeThatHasPassedByAnUncheckedClockIsADeadlineAndNoDelete` in `internal/storage/store`.
`lab/bugs/testdata/fast-clock-turns-a-redis-expireat-into-a-delete-and-keeps-no-value` stages it on real nodes.
