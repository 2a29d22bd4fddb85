# On a disk that could make no new files, a node took writes into memory without bound

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It took a file system with no free inodes, or a process with no free file descriptors.

## How it showed
With `--memory 192MiB` a node acknowledged 1.1 GB of writes, grew to 2.6 GB, and had no alarm.

## The cause
Writers were held back only once a memtable had been frozen, and freezing first needs a new segment of the log. That failure was only logged.

## The fix
A full memtable that cannot be frozen now counts as a failed disk, so writes are refused until a checkpoint succeeds. Any checkpoint that fails raises an alarm at once, and is tried again. The log is bounded with the memtable, and so is the memory that a restart needs.

A review read the fix, saw its test fail with only this fix taken out, and found no way round it.

## What it cost
Such a node now refuses writes, with a 5xx, once one memtable is full.

## The test
`TestADiskThatCanMakeNoFilesPushesBack`, in `internal/storage/store`.
