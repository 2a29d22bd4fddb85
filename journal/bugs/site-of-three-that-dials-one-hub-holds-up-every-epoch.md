# A site of three depots with a backlog on a thin uplink stops the whole swarm's compaction, if they dial one hub

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to stalls on real nodes. The kind and rank are model-labelled.

## How it showed

The four healthy voters of seven got no epoch in the 60 s that were watched, while 40 MB crossed at 1 Mbit/s. That breaks E7 and E8.

## The cause

A proposer was content once most of its neighbours had its cut. Here those were its two mates.

## The fix

It drafts only once every neighbour on its epoch has the cut, or a majority of all voters does. If the neighbours cannot show that, it asks the voters.
A depot that has no neighbour at all outside its site can still draft too soon.

## What it cost

The voters are now asked if any one neighbour is a second behind, where it used to take half of them. With 600 writers the question has some 6 kB, and must reach over 300 depots, each of which syncs its log.

## The test

`TestABacklogHasNotLeftASiteThoughMostNeighboursHaveIt`, in `internal/replica`. `lab/bugs/testdata/site-of-three-that-dials-one-hub-holds-up-every-epoch` stages it on real nodes.
