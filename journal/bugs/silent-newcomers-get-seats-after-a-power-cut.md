# Newcomers that have long been silent still get seats, if the voters restart together and compact in their first seconds

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to stalls and to the clients on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: several faults.
Promise: V1; docs/formats/rules-swarm.md#newcomers, "One that has already gone silent gets none until it returns".

Two newcomers join three voters, and are switched off. Half a minute later the three restart, and are asked for an epoch once
`status --wait` has returned. Expected: three voters. Got: five, so that with one of the three away there is no quorum.

## The cause

A newcomer of which gossip has brought no word is seated if its listing has only just come. After a restart, every listing had only just come.

## The fix

A listing counts as a sign of life only if it arrives after the node has been current, and has read the roster. Those on its disk, or that it gets while it catches up, do not.

## What it cost

In a large swarm, a proposer that has just started may leave a live newcomer for the next epoch, if gossip has yet to bring word of it.

## The test

`TestAProposerThatHasRestartedSeatsNoSilentNewcomerEither`, in `internal/replica`. `lab/bugs/testdata/silent-newcomers-get-seats-after-a-power-cut` stages it on real nodes.
