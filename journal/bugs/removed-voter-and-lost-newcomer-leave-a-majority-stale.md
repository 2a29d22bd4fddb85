# With one voter removed and its replacement away, a majority of the voters called itself offline

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took a small swarm in which, within one epoch, a voter was removed and a newcomer joined and then went away.

## How it showed
In a simulated history, one voter of three was destroyed and removed, and then a newcomer was destroyed. The other two stayed `offline`, so they were stale and the timer made no epoch.

## The cause
The lease wants a majority of this epoch's voters and of the next one's. For the second it took this epoch's and the newcomers together, and so counted the removed voter too.

## The fix
The second majority leaves out the voters that have been removed.

## What it cost
The fingerprint of the voters in the mesh's status covers those too, while there are newcomers.

## The test
`TestARemovedVoterAndALostNewcomerLeaveAMajority` in `internal/replica`, and seed 64 of `TestHistoriesInAStar` in `lab/sim`.
