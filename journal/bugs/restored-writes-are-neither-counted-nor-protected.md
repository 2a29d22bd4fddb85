# After a restore, the writes that only the backup had were in one file, were not counted as unshared, and could be lost with no report

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** A depot that was restored from its own backup during an outage.

## How it showed

The restored depot held 100 writes that no other had, and its metric said 0. One table was then deleted, and the swarm converged without them, with no loss reported.

## The cause

A restore put every run into the overlay, as if a peer had sent it. A node knows its own changes by the own-writes log, which was empty.

## The fix

A backup names the writers whose changes were made on its disk. A restore also stores their runs in the own-writes log, and the first start takes those files in.

## What it cost

Those runs are on the disk twice more until an epoch holds them, and are all in memory during the first start. A depot that is seeded from another's backup counts them as unshared until it meets a neighbour.

## The test

`TestWritesThatOnlyABackupHoldsAreCountedAndKeptTwice` in `internal/daemon/node`. It now starts the restored node with `--join-without-majority`, since such a node no longer serves by itself.

A review saw the changed reproduction fail on the old code, in both of its checks.
