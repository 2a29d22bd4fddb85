# A site of two depots with a backlog on a thin uplink still stops the whole swarm's compaction, if the depots dial one hub

**Status:** fixed

**Rank:** 1, crash or hang

**Exposed:** It takes only plain use.

**Found by:** a model testing the fixes to stalls and to the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use.
Promise: E7 and E8 (docs/promises.md#voters): with a quorum in touch epochs come, with no operator.

As site-of-two-on-a-thin-uplink-holds-up-every-epoch, but all but the hub are behind NAT, as in docs/networks.md.
Expected: the three healthy voters of five commit an epoch within seconds. Got: none while the scans cross.

## The cause

d23c9b48 is incomplete. candidates.HasLeft (internal/replica/voting.go) is content with exactly half of the neighbours, and the
depot has two: the hub and its mate. The fixed bug's file admits this; no open bug or document does. With --control there is no NAT.

## The fix

Exactly half of the neighbours no longer does. The proposer then [asks the voters](two-slow-hubs-keep-a-healthy-majority-from-an-epoch.md), which costs its ballot a second and a round trip.
A depot with most of its voting neighbours behind its own uplink [could still draft too soon](site-of-three-that-dials-one-hub-holds-up-every-epoch.md).

## The test

A simulated story with one hub passed without the fix too, so it was dropped.
`lab/bugs/testdata/site-of-two-that-dials-one-hub-holds-up-every-epoch` stages it on real nodes.
