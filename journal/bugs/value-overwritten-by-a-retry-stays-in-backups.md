# An overwritten value can stay in new backups, if two depots had both restored it after it lost a race

**Status:** open

**Rank:** 3, security

**Exposed:** It takes three entries for one field, and two depots that are apart. One must retry the first and the second, and the other the second and the third. Any client's write to that field erases the old value.

**Found by:** the developer of [the fix for a client's overwrite](overwritten-value-stays-in-backups-after-two-retries.md), of which this is what is left. The kind and rank are model-labelled.

## The cause

The other depot's copy is hidden, but a third depot's retries may yet close a ring, and it must then be listed as a conflict.

## What was tried

A fold that dropped it failed `TestRetriesInOppositeOrdersLoseNoValue`: a ring of three that closed after the epoch lacked a conflict.

A fold of format 11 now drops it if its retry wrote over no other (`copied.mayFollowACopy`). Any retry that leads a ring to that value brings a copy of its own. That mends the case that was first reported, of two entries, at the cost of one look through the retry's list for each hidden copy. `TestAnOverwrittenValueLeavesWithItsTwins` in `internal/crdt` has it.

What is left is two thirds of a ring, where the documents promise both that the value is erased, and that it is listed if the last third arrives. To keep both it must be listed meanwhile. Its own depot could list it as superseded, but a withdrawal of a copy reads as a removal, and would need a mark of its own.

## The test

`lab/bugs/testdata/value-overwritten-by-a-retry-stays-in-backups` is expected to fail.
