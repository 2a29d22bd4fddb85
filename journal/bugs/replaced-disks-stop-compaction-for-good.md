# After a new disk and a restart, a swarm with every voter in touch never compacted again

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It took a small swarm, and a replaced disk with another restart or replacement in the same epoch.

## How it showed
Three voters were all current, and every request to compact got `no_quorum`, for good.

## The cause
A new disk abstained until an epoch named it, and that epoch needed its vote.

## The fix
Once it has caught up, a new disk votes as unsure, like any restarted one, and [recovers in the same way](two-restored-voters-fork-the-swarm.md). So does a node whose vote file is damaged.
Joining had the same knot: with half of the disks empty there was no majority to catch up from. Now it is enough that every voter has been heard, whatever its disk, since nothing more can be learned.

## What it cost
The superblock no longer lists writers that no epoch has named, and is at version 2.

## The test
`TestASwarmWithEveryVoterInTouchCompactsWhateverItsDisks` in `internal/replica`. The simulator now vouches or waives only if a voter has been destroyed, and the check from outside never does.

A review saw the test fail without the rule for all voters. It found one more way to use up the quorum: [restarts during a long fold](restarts-during-a-long-fold-stop-compaction.md).
