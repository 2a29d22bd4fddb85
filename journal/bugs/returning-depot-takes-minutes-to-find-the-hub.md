# A returning site with two nodes could take minutes to dial the hub that it was given

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** Large swarms behind NAT in which many nodes have been dialled by a second node at their own site.

## How it showed

Of 200 simulated nodes whose links came back, 10 had not reached a hub a minute later.

## The cause

A node that was cut off drew its dials at random from all that had ever been called hubs. The two real ones were lost among 600.

## The fix

While a node has no majority, its one probe in each second goes to its seeds and to the nodes that it has itself reached, whichever it has tried least lately.
The list of those reached is kept in memory, so after a restart only the seeds have this priority. The other dials are drawn as before.

## What it cost

Nothing: the number of dials is the same.

## The test

`TestASiteOfTwoNodesFindsItsHubAgain` in `internal/protocol/mesh`, and the reproduction.

## The review

The reproduction holds, and the test fails if the probe is drawn at random again.
