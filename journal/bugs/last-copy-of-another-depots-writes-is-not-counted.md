# Nothing told an operator that a disk had the last copy of another depot's writes

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** Anyone who replaced the disk of a depot that had been the only neighbour of one whose disk was lost.

## How it showed

It came up while [the handover](current-depot-has-not-handed-over-its-writes.md) was mended. A depot took a change from its one neighbour, which then went for good. It counted nothing as unshared.

## The cause

Only the changes that were made on a disk were counted.

## The fix

The status also counts other depots' changes, beyond the epoch, that no present neighbour holds, as `relayed`. `status --wait` waits for them.

## What it cost

Each request for the status looks at every writer beyond the epoch.

## The test

`TestTheLastCopyOfAnotherDepotsChangesCountsAsOnlyHere` in `internal/replica`.
