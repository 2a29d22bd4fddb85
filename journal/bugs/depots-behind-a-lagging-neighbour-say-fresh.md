# Depots whose only way to the majority was a neighbour that had fallen far behind still said that they were fresh

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Only if a depot reaches the majority solely through neighbours that are catching up on a large backlog, and was never cut off for long enough to notice.

## How it showed
Three depots in a chain were cut off for two seconds, while the majority took 5,000 writes. The first of the chain said `rejoining` until it had them. The other two lacked them for over a minute, and said `"stale": false` throughout.

## The cause
A proof lasts for as long as the lease does, and heartbeats pass a neighbour that changes have yet to reach. Those behind it are level with it, and know of no gap.

## The fix
We tried treating a node that lags by 15 s like [one that cannot store changes](depots-behind-a-stuck-hub-say-fresh.md), so that no lease passes through it. Then one large write on a thin uplink cuts sound depots off, and `TestALargeWriteLeavesOverAThinUplink` fails. In a mass return nearly every node lags.

So there is now a second lease, the *flow*, which is used only for the stale mark. A node that has been behind its neighbours for 10 s takes none from those that it trails, and signs it for nobody who lags.
A node whose flow runs out loses its proof. It is stale until the flow is back and it holds all that a neighbour with a proof does. Joining, voting and the choice of neighbours still go by the first lease.

The flow runs in the first lease's rounds. While nobody lags the two say the same, and a heartbeat carries only one.

A review found that the first form of this [made a whole star stale and stopped its compaction](one-backlog-at-a-hub-stops-compaction.md). It also found that in the reproduction only the writer holds the backlog, so the test now has a second case in which a majority does.

## What it cost
Depots behind a node that lags are stale, unless those that keep up are a majority without the ones that it trails. While any node lags, heartbeats near it may carry a second report: five bytes or so, and a bit for each voter while a round is open.
In one simulated return of 30 depots of 90, the mesh and the votes took 84 kB at a returning depot against 81, and the data converged in 16.3 s against 16.1.

## The test
`TestDepotsBehindALaggingNeighbourAreStale` in `internal/replica`. Its first case now requires the opposite for as long as the backlog has not left its writer: see [journal 155](../155-whose-link-is-at-fault.md), which also changed who signs the flow.
