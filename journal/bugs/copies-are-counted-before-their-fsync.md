# During a checkpoint a depot reported a copy that it had not synced, so `?copies=2` could answer 200 with one durable copy

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** A write whose second depot lost power during one particular fsync of a checkpoint.

## How it showed

On the simulated disk, the copy was reported before its fsync in 8 tries of 8, and was gone after the power cut.

## The cause

A checkpoint makes the new segment current before it closes the old one. `Store.Sync` synced only the current one, which was empty.

## The fix

`Sync` ends by waiting for a segment that is being closed. It holds no other lock meanwhile. Taking `commitMu`, as a trial did, could deadlock, and made clients wait behind peers.

## What it cost

A question about copies may wait for one more fsync during a checkpoint.

## The test

`TestSyncWaitsForTheSegmentThatACheckpointIsClosing` in `internal/storage/store`.
