# Newcomers that have long been silent still get seats, if the voters restart together and compact in their first seconds

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to stalls and to the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: several faults.
Promise: V1; docs/formats/rules-swarm.md#newcomers, "One that has already gone silent gets none until it returns".

Two newcomers join three voters, and are switched off. Half a minute later the three restart, and are asked for an epoch once
`status --wait` has returned. Expected: three voters. Got: five, so that with one of the three away there is no quorum.

## The cause

c2b061ae is incomplete. depot.listedAt (internal/protocol/mesh/directory.go) begins again at each start, so every old member
is Awaited for a horizon, and withoutSilentNewcomers seats it. With --control nobody restarts.

## The test

`lab/bugs/testdata/silent-newcomers-get-seats-after-a-power-cut` stages it on real nodes.
