# A value that two depots had retried stays in new backups, if only another retry has overwritten it

**Status:** open

**Rank:** 3, security

**Exposed:** Two depots that are apart must retry one entry, and one of them then another entry for the same field. Any client's write to that field erases the old value.

**Found by:** the developer of [the fix for a client's overwrite](overwritten-value-stays-in-backups-after-two-retries.md), of which this is what is left. The kind and rank are model-labelled.

## The cause

The other depot's copy is hidden, but a third depot's retries may yet close a ring, and it must then be listed as a conflict.

## What was tried

A fold that dropped it failed `TestRetriesInOppositeOrdersLoseNoValue`: a ring of three that closed after the epoch lacked a conflict. Next to try: hand it out to be listed as superseded, so that it ages like any other.

## The test

`lab/bugs/testdata/value-overwritten-by-a-retry-stays-in-backups` is expected to fail.
