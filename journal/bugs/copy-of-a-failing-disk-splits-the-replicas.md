# A depot started from a copy of a failing disk showed a refused write in place of an acknowledged one

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a copy of a data folder made while its disk was refusing writes.

## How it showed
Three depots were current with equal clocks. One had the refused write, and lacked the acknowledged one.

## The cause
After a failed write to the log, the next write took the refused one's number.

## The fix
If a refused write may have reached the log whole, the store takes a new writer before it writes again. From a copy, that write then takes effect on every depot. The simulator now copies failing disks too.

A review with the simulator found two consequences: the first depot [took itself for an old copy](failing-disk-is-taken-for-an-old-copy.md), and a repeat of the refused write [can count twice](refused-write-from-a-copy-counts-twice.md).

## What it cost
Each such recovery adds a writer to the clock, as a restart does.

## The test
`TestARefusedWritesNumberIsNeverUsedAgain`, in `internal/storage/store`.
