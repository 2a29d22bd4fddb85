# While a hub waited for one depot's backlog, all its depots were stale and the timer made no epoch

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** It took depots that reach each other only through hubs, and one of them returning with a backlog that its uplink needs more than 10 s for.

## How it showed
In a simulated star of six, one spoke returned with 10 MB and a thin uplink. For all of the next ten minutes every depot said `rejoining`, and no epoch was made, though one was due every minute. Before [the flow](depots-behind-a-lagging-neighbour-say-fresh.md) was added, four spokes stayed current and seven epochs were made.

## The cause
A node that lagged passed on no flow at all, whomever it lagged behind. And only a current node proposes on the timer.

## The fix
A node that lags now passes on the word of the neighbours that keep up and that it does not trail. It signs for nobody who lags, itself included, so a crowd of laggards is no majority.
And a node that has lost its proof only for want of the flow still proposes epochs.

Leaving out only the neighbours that it trails was tried first. Depots that all lacked one backlog then made a majority, and the flow's own test failed.

## What it cost
A node that lags looks through a neighbour's writers at each of its heartbeats, and sends its own report of the flow where it sent none.

## The test
`TestAHubThatWaitsForOneBacklogLeavesTheOthersFresh` and `TestTheTimerProposesEpochsThoughAllAreStaleBehindAHub` in `internal/replica`.
