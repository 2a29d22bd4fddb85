# A superseded value that was settled is listed again, if no disk in touch knows that

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a depot that loses its disk, or is away. Values are listed again if it is restored from a backup over 30 days old, or if they were written over in the disk's last minute. So are those beyond the first 500 or so that were discarded while it was away, until a keeper that knows of that is in touch. No document changes unless an operator retries them, so look before a retry by filter.

**Found by:** the developer of [the fix for restores](restore-brings-back-settled-superseded-values.md), by reading.

## How it showed

That fix left three cases as limits. But P30 says that a node on an old disk catches up before it answers, and P55 that a discard is for good.
The first, a restore while the keepers are away, [is fixed](restored-depot-lists-settled-values-while-its-keepers-are-away.md) for the values that were settled at their own depot. So is [a discard in the owner's absence](discard-is-undone-while-its-keeper-is-away.md), up to a bound.

Three cases are left. A value that was written over just before its disk was lost is listed again. So is a settled one in a backup that is restored 31 days later. And of 80 values with long keys that were discarded at a keeper, 21 were listed while that keeper was away.

## The cause

That a value has been settled is recorded only in its depot's list and in the keepers' copies. A keeper hears of an overwrite up to a minute later, and each record is dropped after 30 days. The swarm carries only 128 KiB of notices for one absent depot.
Where it cannot know, a depot lists the value, since to drop it might lose a write.

## What was tried

**A write in the disk's last minute.** The keepers were told at once of each value that was written over. The reproduction then passed ten times in ten, but only by winning a race: the write and the word of it travel apart, so a disk that goes between the two still lists the value.
It also costs a visit to three keepers, and one more change, for each such write, where there is now one a minute. So it was not kept.

**A backup over 30 days old.** The restored depot dropped each of the backup's values that a keeper's later copy of the same edition had no record of, except those that the backup marks as unsent. That mended the case in which the list has kept its edition.
It did not mend the one in which the list has taken a new edition since, as it does after a new disk: no copy of the backup's edition is then left to compare with. And it drops a value merely because a copy lacks it. By the code, one that was listed while the backup was being made may be in neither, and would be lost. So it was not kept.

To age a backup's values by the calendar would drop those that only the backup still has, which is what a backup is for. To keep the records for longer only moves the limit.

**A discard at a keeper.** The notices mend it up to their bound.

## The fix

[Lists are now segments](../135-segments-for-values-kept-aside.md), and what has been settled is in the swarm's own documents, which every depot gets.

- A write over a listed value creates its mark in the write's own change, so no disk has one without the other. That needed no new format.
- A discard creates a mark wherever it is made. There is no bound on them.
- A segment counts only while the catalog names it. A restored depot gets the catalog as it catches up, so its old files are ignored, however old they are.

A backup of the previous release has no catalog, and can still list what was settled over 30 days before it is restored.

## The test

`TestAValueThatWasWrittenOverJustBeforeItsDiskWentStaysSettled` and `TestAnyNumberOfDiscardsHoldWhileTheirKeeperIsAway` in `internal/daemon/node`, and `TestASettledValueStaysSettledInABackupOfAnyAge` in `internal/daemon/lists`. They are the three cases of the old reproduction.
