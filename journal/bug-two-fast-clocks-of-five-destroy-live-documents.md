# Two fast clocks of five destroy live documents everywhere, once two right depots are offline

**Status:** open

**Rank:** 2, lost data

**Exposed:** It takes a `ttl`, and depots whose clocks are fast by about the same amount, as from one bad time server. If they become most of those that make an epoch, it takes every document whose deadline their clocks have passed, and lists none. If they are only most of one depot's neighbours, that depot shows such documents as absent meanwhile. Mend a clock as soon as its alarm is raised.

**Found by:** a tester of the fixes, on real nodes.

## How it showed

Two of five depots were an hour fast, and went by the others' time. A booking and a hold had 30 minutes to live. Two right depots then lost their links.
The other three answered 404, not stale, and made an epoch. When all met again, both documents were gone at all five, and nothing was listed.

## The cause

A node takes the time afresh each second from its neighbours' wall clocks, even from those that are known to be wrong. So it gives up a time that a majority had borne out. An epoch's time is the median of wall clocks too, and two that agree are believed.

## What was tried

A node kept a time that had been borne out against any leap ahead of over 30 s, unless most of the voters were ahead, or a neighbour that was sure of its clock. Reads were then right, but the epoch still took both documents.

The vote was then also given the time that each node goes by, in place of its wall clock. With both changes the reproduction passed. But `TestADepotThatSlowOnesOutvoteIsNotSureOfTheirTime` failed: a depot became sure of a time that was ten minutes slow, which loses writes too.
And by the code, a large swarm whose slow clocks were all set at once would keep the slow time, since no node there has most of the voters for neighbours. So it was not kept.

## What is left to try

A node could give the vote its corrected time only if most of the voters had borne that out, and a ballot that hears most of the voters ahead could release a time that is being kept.

## The test

`lab/bugs/testdata/two-fast-clocks-of-five-destroy-live-documents`, which is expected to fail.
