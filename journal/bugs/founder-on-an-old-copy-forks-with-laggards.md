# A founder on a copy from before the first compaction forked the swarm, with depots that had missed that compaction

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took a copy of the founder from before the first compaction, and a depot that had been cut off since then.

## How it showed
Of five depots, two missed epoch 2. The founder was put back on its copy and met those two. It committed another epoch 2, and neither side would follow the other.

## The cause
The [earlier fix](restored-founder-forks-a-grown-swarm.md) let a restarted sole voter vote once it had met any node. A node that has missed the successor cannot tell of it.

## The fix
A restarted sole voter also waits until it has heard of every member that asks for a vote, as other unsure votes count only when all have answered. It first takes in its neighbours' roster, which may name members that its copy does not.
An alarm names those that it waits for. Members with no vote were at first [not waited for](sole-voter-on-an-old-copy-still-forks.md).

## What it cost
If a member goes away before the first compaction, and the founder then restarts, that compaction waits for the member, its removal, or a vouch.

## The test
`TestAFounderOnAnOldCopyMakesNoEpochWithThoseThatMissedItsLast` in `internal/replica`.

A review read the fix and saw its test fail without it. It tried no variants on real nodes. A later review found that the roster of a second laggard was not waited for, which [a roll call mends](founder-votes-before-it-has-a-later-neighbours-roster.md).
