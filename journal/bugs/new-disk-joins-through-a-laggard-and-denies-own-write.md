# A new disk that joined through a returning depot denied its own depot's write

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It took a replaced disk whose only neighbour was itself just back from an outage.

## How it showed
The new disk left `joining` within a second, and then answered 404, mostly with `"stale": false`, for a write that three other depots held.

## The cause
A neighbour was good enough once it had heard a heartbeat from a majority, however far behind it was.

## The fix
The neighbour must have [a proof](returning-region-says-fresh-while-behind.md) that it has caught up itself. It also says what its own neighbours have beyond that, and the new disk waits for whatever of that is, or may be, its depot's own.

## What it cost
A join waits for its neighbour to catch up, and for the backlog of any writer within two hops whose depot is not yet known.

## The test
`TestANewDiskDoesNotJoinThroughALaggard` in `internal/replica`.

A review found that this test passed even if the neighbour needed no proof. `TestANewDiskDoesNotJoinThroughAChainOfLaggards` does not.
