# A refused write that was repeated under its idempotency key could count twice, if a node was started from a copy of the failing disk

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a copy of a data folder that was made while its disk refused writes, a repeat of the refused write, and then a node that was started from the copy.

## How it showed
The simulator found it: a depot took a batch afresh though a copy of its disk had already handed that batch to the swarm. About one history in a thousand failed with "took effect as ... and as ...".

## The cause
The refused write [took effect from the copy](copy-of-a-failing-disk-splits-the-replicas.md), under its own number. The first disk had dropped it and its receipt, as it recovered or in a power cut, so the repeat was a second write.

## The fix
A disk never forgets a write with a key that a copy of it may use. There are two halves.

- If the refused write has reached the disk after all, the checkpoint that ends the failure logs it again, with its receipt, before it drops the old segment. A restart would have kept it too.
- If it has not, only a copy made through the file system can have it. Each log file now records its inode's number and time of birth, so a copy knows itself for one.
  It leaves out a last write that no sync marker follows, and that a sound mirror lacks. Such a write was never acknowledged.

Remembering refused keys in memory was tried first. It failed if the repeat came before the copy, or after a restart.
Having every change carry its key was not built: an epoch may hold the first of two before the second is known, and a plain write cannot be taken back.

## What it cost
Eight bytes in each file of the log, and one more reading of the failed segment. A write that got a 5xx may now take effect when the disk recovers, where that used to need a restart.

## The test
`TestARepeatOfARefusedWriteCountsOnceWhateverACopyBrings`, in `internal/storage/store`, fails each step of the write and each of the recovery, with and without a power cut. It fails without either half.
`TestACopyKeepsAnAcknowledgedWriteThatItsMirrorLacks` guards the other side.

A review tried a real `cp` and `mv`: `TestAFileKeepsItsIdentityAndACopyHasAnother`, in `internal/base/vfs`. It found no promise that a write which got a 5xx has no effect.
