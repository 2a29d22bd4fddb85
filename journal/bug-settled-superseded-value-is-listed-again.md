# A superseded value that was settled is listed again, if no disk in touch knows that

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a depot that loses its disk, or is away. Values are listed again if it is restored from a backup over 30 days old, or if they were written over in the disk's last minute. So are those that were discarded while it was away, until a depot that knows of that is in touch. No document changes unless an operator retries them, so look before a retry by filter.

**Found by:** the developer of [the fix for restores](bug-restore-brings-back-settled-superseded-values.md), by reading.

## How it showed

That fix left three cases as limits. But P30 says that a node on an old disk catches up before it answers, and P55 that a discard is for good.
The first, a restore while the keepers are away, [is fixed](bug-restored-depot-lists-settled-values-while-its-keepers-are-away.md) for the values that were settled at their own depot. Two values that were discarded at a keeper, while their depot was down, are still listed until that keeper is back.

## The cause

That a value has been settled is recorded only in its depot's list and in the keepers' copies. A keeper hears of an overwrite up to a minute later, and each record is dropped after 30 days.
Where it cannot know, a depot lists the value, since to drop it might lose a write.

## What was tried

**A write in the disk's last minute.** The keepers were told at once of each value that was written over. The reproduction then passed ten times in ten, but only by winning a race: the write and the word of it travel apart, so a disk that goes between the two still lists the value.
It also costs a visit to three keepers, and one more change, for each such write, where there is now one a minute. So it was not kept.

The other two cases have had no attempt.

## What is left to try

- A write over a listed value could record that in its own change, which every depot gets. That changes the format of a change.
- A backup's values could age by the time since it was made, once the swarm has checked the depot's clock. That would drop values, so it must leave those that only the backup has.
- A keeper that discards for an absent owner could say so in the swarm's settings, so that the owner refuses its list until it has heard from that keeper.

## The test

`lab/bugs/testdata/settled-superseded-value-is-listed-again` stages the discard at a keeper and the write before a disk is lost, and is expected to fail. The old backup is known only by reading.
