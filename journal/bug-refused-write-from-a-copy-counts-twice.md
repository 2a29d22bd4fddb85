# A refused write that is repeated under its idempotency key can count twice, if a node is started from a copy of the failing disk

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a copy of a data folder that is made while its disk refuses writes, a repeat of the refused write, and then a node that is started from the copy.

## How it showed
The simulator found it: a depot took a batch afresh though a copy of its disk had already handed that batch to the swarm. About one fresh history in a thousand still fails with "took effect as ... and as ...".

## The cause
The refused write [takes effect from the copy](bug-copy-of-a-failing-disk-splits-the-replicas.md), under its own number. The first disk has dropped it and its receipt, as it recovered or in a power cut, so the repeat is a second write.

## The fix
The store now remembers the receipts of refused writes for ten minutes, in memory. If the write has come back by the time of the repeat, the repeat gets its receipt.
It still counts twice if the repeat comes first, or after a restart. The copy cannot tell the write from one that a crash left unanswered, and that one must be kept, since its mirror may have lost it.
What is left to try is for each change to carry its idempotency key, so that every replica drops the second of two.

## What it cost
A receipt in memory for each write of a refused group.

## The test
The reproduction is `lab/bugs/testdata/refused-write-from-a-copy-counts-twice/run`. `TestARepeatOfARefusedWriteThatACopyHasBroughtBackCountsOnce`, in `internal/storage/store`, shows the part that is fixed.
