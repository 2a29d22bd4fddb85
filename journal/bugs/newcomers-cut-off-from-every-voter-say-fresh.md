# New depots that were cut off from every voter said that they were fresh

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took a split in which the depots that had joined since the last epoch outnumbered the rest.

## How it showed
Four newcomers stayed current, while the three voters agreed on an epoch without them.

## The cause
The lease counted voters and newcomers together, and an epoch takes a majority of the voters alone. The two majorities need not share a node.

## The fix
The lease takes a majority both with the newcomers and without them.

## What it cost
In such a split both sides are stale. So are all the depots of a new swarm while its founder is away, until the first compaction has made them voters.

## The test
`TestNewcomersAreNoMajorityWithoutTheVoters` in `internal/replica`.

A review saw the test fail without the fix, and found no fault in reading it.
