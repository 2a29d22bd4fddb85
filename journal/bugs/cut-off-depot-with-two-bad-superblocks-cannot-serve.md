# With both superblocks damaged, a cut-off depot would not start

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** If both copies of the superblock are damaged while a depot is cut off, it serves nothing until its link returns; no write is lost.

## How it showed
The node exited with 7. With another depot's superblock, which named a newer epoch, it answered 503 to everything.

## The cause
Nothing else says which of the snapshots on the disk was adopted.

## The fix
A small file beside the snapshots, `snapshots/adopted`, now names the epoch, and says whether the disk was still joining or repairing. It is written before the superblock, and only when one of those changes.
A start that finds neither superblock builds one from it, raises an alarm, and takes the other files as found. Its vote is in a file of its own, and it is unsure as after any restart.

Working the epoch out from the shelf was weighed. But a candidate that lost looks just like an epoch, and to adopt one would fork the swarm.

## What it cost
One more small file, and one more save of it at each swap. The list of files is gone with the superblocks, so a file that vanished in the same fault goes unnoticed.

## The test
`TestADiskOutlivesBothSuperblocks` and `TestAnOldDiskIsStillOldWithoutItsSuperblocks`, in `internal/storage/store`.
