# Depots that returned together said that they were fresh before they had caught up

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It happened at every return of two or more depots that had kept their links to each other.

## How it showed
Two depots of five came back from an outage, and for about four seconds answered 404 with `"stale": false` for a write that the majority had long held.

## The cause
They had been level with each other all along, and a new link did not end that. So the first heartbeat that brought a majority made them current.

## The fix
A node needs a *proof* whenever it starts, regains a majority or fetches an epoch. It asks its neighbours what they hold, and has one once it holds all that a neighbour with a proof did, asked after that moment.
Where nobody has one, as after an even split, it must hold all that a majority of the voters did. Their testimony is passed from node to node with each answer, and counts only once the answer's changes have come.

A flag for "still catching up" was not enough. In a chain of depots, the far end is level with a neighbour that is level with all of its own, and neither knows of the gap.

## What it cost
A returning node is stale for at least one more round trip, and one more for each hop between it and a fresh node. Each answer carries a clock, of some kilobytes at 600 depots. Nothing is sent while a node has its proof. The frames of joining changed.
In one simulated return of 20 depots of 60, the swarm converged in 12.7 s against 12.2 s, and each node received about 3 kB more from the mesh and the votes.

## The test
`TestARegionThatReturnsIsStaleUntilItHasCaughtUp` in `internal/replica`. The simulator now holds a fresh depot to what a majority had at its return, and not to the worst depot.

A review tried outages shorter than the lease. [One that only some depots notice](returning-depot-takes-a-proof-from-one-that-missed-the-cut.md) is fixed, and [one that none does](depots-behind-a-lagging-neighbour-say-fresh.md) is open.
