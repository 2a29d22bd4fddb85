# After repairing a lost table, a depot with a large backlog could neither send it nor be backed up

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It took over 1 GiB of writes that no epoch held, and damage to an early table.

## How it showed
The peer rejected the backlog again and again, a backup failed, and the depot needed 4.5 GB of memory.

## The cause
The whole own-writes log was replayed into one memtable, which became one table. A run can end only where a table does.

## The fix
The replay flushes whenever the memtable is full, after saving that a repair has begun. Releasing stranded writes does the same. On a disk that takes no tables, the changes still stay in memory.

A review read the fix, saw its test fail with only this fix taken out, and found no way round it.

## What it cost
Nothing.

## The test
`TestARepairedBacklogIsNotHeldInMemoryWhole`, in `internal/storage/store`.
