# A depot with a backlog on a thin uplink still stops the whole swarm's compaction, if a second depot shares its site

**Status:** open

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

## The test

`lab/bugs/testdata/site-of-two-on-a-thin-uplink-holds-up-every-epoch` stages it on real nodes.
