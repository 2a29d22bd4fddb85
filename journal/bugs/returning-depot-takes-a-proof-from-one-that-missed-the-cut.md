# After a short outage, a depot that knew it was offline says that it is fresh before it has caught up

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took several depots cut off together for about ten seconds, so that some noticed and others did not.

## How it showed

In the scenario `many` of `lab/promises`, seven nodes of fifteen were cut off for nine seconds. Two said that they were offline, and a quarter of a second after the links came back said that they were current.
They had none of the majority's writes since the cut (P19).

## The cause

A returning node is fresh once it holds all that a neighbour with a proof did: see [the earlier bug](returning-region-says-fresh-while-behind.md).
A neighbour which was cut off too, but had not yet noticed, still had its proof from before the cut, and passed it on.

## The fix

Neighbours that are cut off together share a lease, and lose it a moment apart. So a node whose lease has come within 2 s of running out hands on no proof until it has got a new one. It stays fresh for its own clients meanwhile, as after any outage too short to notice.
To ask only that the neighbour had heard a majority again would not do, since heartbeats come ahead of changes.

This relies on neighbours' leases being within 2 s of each other in length, which goes by their estimates of the round trip.

## What it cost

One round of questions after an outage that nearly ends the lease. We did not measure how often that happens by chance among 600 depots.

## The test

`TestADepotThatNoticedAShortOutageTakesNoProofFromOneThatDidNot` in `internal/replica`.

A review found no test that a depot stays current if the outage ends as its majority fades. `TestAnOutageThatEndsAsTheMajorityFadesLeavesADepotCurrent` is that test.
