# Regions whose depots could dial only each other and a hub kept dropping out of the swarm

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** Swarms with many groups of nine or more depots, each group on a private network behind NAT.

## How it showed

With one hub and 18 such regions, some depots were offline in every second, with every link sound and no alarm.

## The cause

One dial from anybody made a node a hub for everybody. The real hub so took each region's link for a spare link between hubs, and shed it or asked the depot to move.
The depot went, because its eight neighbours looked like other ways to the swarm. All of them were in its own region.

## The fix

A node now dials back every neighbour that dialled it, hub or not. Until that has worked, it never sheds the link, asks the neighbour to move, or tells it that the link can be spared.
After two tries the link also stops counting as one to a hub, so it takes no real hub's place.

## What it cost

One more TLS handshake for each link between hubs. Links from such regions are not balanced between hubs. No format changed.

## The test

`TestRegionsBehindNATKeepTheirWayToTheSwarm` in `internal/protocol/mesh`, and the reproduction.

## The review

The reproduction holds, and the test fails if a link that only one end could dial may be shed again. No other shapes of swarm were tried.
