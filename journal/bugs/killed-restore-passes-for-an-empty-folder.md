# A restore that is killed leaves a folder that passes for an empty one

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes a restore that is killed early, and a node that is then started on the folder.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The rank is model-labelled.

## How it showed

The node joined as a new disk, so what only the backup had was never handed in, and a second restore was refused.

## The cause

Nothing on the disk said that a restore had begun.

## The fix

A restore keeps the file `restoring` until just before it saves the superblock. No node starts beside it, and a second restore clears what the first left.

## The test

`TestARestoreThatWasKilledIsNoticedAndCanBeRunAgain` in `internal/cli`.
