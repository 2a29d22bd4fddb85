# After a start that could not flush, writes that damage then took from the log were reported without a count

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a crash just after a write, a start on a disk that was too full to flush, and then damage to the ends of both files of the log.

## How it showed
In a simulated history, the alarm said that writes may have been lost and that nothing was left to count them by. Several starts had read those writes, and had saved a superblock.

## The cause
The superblock told how far the log had got only for the segment that the running node was writing. A start did not add what it had read in the old one.

## The fix
A start notes the last write that both files of an unclosed segment have, and the next superblock tells of it.

## What it cost
Nothing.

## The test
`TestWritesThatAStartHasReadAreCountedThoughItCouldNotFlushThem` in `internal/storage/store`.
