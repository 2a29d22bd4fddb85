# After a slow write, the counts of lost and of unshared writes can be too high by a thousand or more

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a batch that ran for some tenths of a second while other writes went on at its depot. A loss's alarm, the count of unshared changes and a backup's summary could then overstate. No document was affected.

**Found by:** a reviewer of slow writes, by reading.

## How it showed

A review of [slow writes](batch-on-a-wide-document-stops-all-writes.md) found it by reading. In the reproduction a depot makes 242 writes, and after damage counts 5 as lost and 1,163 as stranded.

## The cause

A slow write is drafted aside, and leaves change numbers free for the writes that overtake it. Those that they do not take stay unused. All three figures subtracted one change number from another.

## The fix

The slow write's span says which numbers it skipped, by one of the swarm's own documents that it both creates and deletes (`crdt/damage_skip.go`). So every depot and every backup that has the span knows, and the next fold leaves nothing.
Each store also lists the skips in its superblock, since the span that skipped may be the very one that is lost (`store/skips.go`). Its own depot saves that before it answers, unless a checkpoint is under way, which saves it when it ends.
Losses, unshared and relayed changes, and a backup's summary all subtract them.

Numbering the draft afresh was ruled out: entries, claims and a transaction's record all hold its numbers, some inside their values.

A count still errs upward in two cases, where the record itself has gone: after 4,096 later skips, and if a crash and damage take both copies of the span before any superblock is saved.

## What it cost

A slow write that was overtaken has two more rows, and saves the superblocks once. Each skip adds about 14 bytes to those.

## The test

`TestALossCountsOnlyWritesThatWereMade` and `TestSkippedNumbersAreNotCountedHereOrAtAPeerOrInABackup`, in `internal/storage/store`.
