# A founder with no `--peer`, on an old copy, forked the swarm before any depot could dial it

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took a copy of a founder that had compacted alone before anybody joined. It was never in a release.

## How it showed
The founder was started on a copy that was two days old, with its link up. It committed an epoch in its first moments.

## The cause
Since [restarts stopped winding the timer up](restarts-put-off-compaction-for-ever.md), an overdue epoch is followed at once. Before, such a founder had a whole interval in which to be found.

## The fix
A sole voter that starts on an overdue epoch waits five minutes, or half of its interval if that is less. Depots that have lost their hub dial it every few seconds.
That undoes the new harm. One that stays out of touch for longer [still forks](sole-voter-on-an-old-copy-still-forks.md).

## What it cost
A sole voter that is always restarted within that time never compacts on its timer.

## The test
`TestAFounderOnAnOverdueCopyGivesTheOthersTimeToDialIt` in `internal/replica`.
