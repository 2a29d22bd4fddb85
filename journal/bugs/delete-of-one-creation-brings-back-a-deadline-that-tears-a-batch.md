# A batch with a condition stands in part, if a delete takes the creation whose deadline it went by

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes two depots that create one key with different `ttl`s, a batch with a condition that edits the merged document, and a delete at a depot that has only the longer-lived creation. The batch's edit is listed as `expired` at the earlier deadline, while its other parts stand. Nothing is lost; retry the entry.

**Found by:** a developer, from a tale in which retries did the same.

## How it showed

A gave a slot a minute to live, and C, which had not heard of that, a day. A heard of C's, and booked the slot and a crane. C deleted the slot, which took only its own creation. A minute later the booking was in quarantine, and the crane was still held.

## The cause

An edit of a merged document lies in one of its creations. A batch falls to a delete of that one, and to an earlier deadline that it had not seen. It does not fall to the delete of the creation that holds the deadline which it went by.

## The fix

Such a batch also writes a Touch in the creation that holds its deadline (`editor.holdOnToTheDeadline`). That creation is then one that it edits, so it falls whole to a delete that had not seen it, and a delete that had seen it says so. It does this only if another creation has an earlier deadline, and if it has several keys.

Merely to count that creation as edited would not do, since a delete names a batch only where it has entries, and would fell it even if it had seen it.

## What it cost

Such a batch is prepared twice. It falls at once to that delete, however far off the earlier deadline is. If it was final by then, the Touch is listed as an empty `deleted` entry.

## The test

`TestADeadlineThatComesBackTearsNoBatch` in `internal/crdt`, with two beside it for batches that must stand. `lab/bugs/testdata/delete-of-one-creation-brings-back-a-deadline-that-tears-a-batch` (at `ad775b05`) passes.
