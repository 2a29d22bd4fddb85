# A depot with a backlog on a thin uplink still stops the whole swarm's compaction, if a second depot shares its site

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes of hangs and thin links on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: E7 and E8 (docs/promises.md#voters): with a quorum in touch epochs come, with no operator.

Two depots of five share a LAN behind one link of 1 Mbit/s. One stores 900 scans of 20 kB, and is asked for an epoch.
Expected: the three healthy voters can still commit an epoch within seconds. Got: none while the scans cross.

With --control the depot is alone at its site.

## The cause

cbb8a6de is incomplete. candidates.HasLeft (internal/replica/voting.go) is content once any one neighbour has the changes,
though it is behind the same uplink. The owner then drafts a cut that every other voter waits for.

## The fix

An owner drafts only once half of the voters among its neighbours hold all that it held when it opened the ballot, whoever wrote it. The other depot of the site could stop the swarm just as well, with changes that were not its own.

Neighbours are only a sample of the voters. So a depot with half of its voting neighbours behind its own uplink can still draft too soon. Asking a majority would cost every ballot a question to each depot.

The cost: a draft waits for the neighbours' next report of their clocks. By the timers that is 0.1 s in a small swarm, and at 600 writers it is within the 3.2 s that a draft waits already. It was not timed.

## The test

`TestABacklogThatTwoDepotsShareOnThinUplinksHoldsUpNobodysEpoch`, in `internal/replica`.
`lab/bugs/testdata/site-of-two-on-a-thin-uplink-holds-up-every-epoch` stages it on real nodes.
