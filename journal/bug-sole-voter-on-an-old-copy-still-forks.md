# A sole voter that is put back on an old copy can still fork the swarm

**Status:** open

**Rank:** 1, lost data

**Exposed:** Only if a founder is put back on a copy from before anybody joined, and then has no `--peer` and stays out of touch, or meets only empty disks; or if a swarm's only voter is put back on any copy, and meets only `--no-vote` depots that are as far behind.

## How it showed
The founder of three was put back on a copy made just after `init`. With no `--peer`, and again with an empty disk for its only neighbour, it committed a second epoch 2. Both sides then raise an alarm, and what the founder accepts never reaches the swarm.

## The cause
The disk, the settings and every frame that arrives are exactly those of a swarm that is being founded, or of a depot that is meant to be alone. A program that makes an epoch in the one case makes it in the other.
In the third case the voter does know of other members. But it cannot tell a ship that is at sea from one that holds a later epoch.

## The fix
[Laggards that ask for a vote](bug-founder-on-an-old-copy-forks-with-laggards.md) no longer let it vote, and [an overdue timer](bug-founder-on-an-overdue-copy-forks-at-once.md) waits.

We tried having every restarted sole voter wait to meet a node. A plain `init` and `serve` then gives a node that is stale for ever and never compacts, and the tests of a depot that is alone fail.
To wait for depots with no vote would mean that, with every voter in touch, compaction no longer resumed by itself. It would also wait for the dead after refounding.

So the second successor cannot be prevented unless the operator says more: a flag of `init` for "alone", and a command that ends the founding. Left to try without that is a way back, by which a forked depot hands its writes to the swarm.
Today they must be exported, with `--join-without-majority`, and imported.

## What it cost
Nothing.

## The test
`lab/bugs/testdata/sole-voter-on-an-old-copy-still-forks`, which is expected to fail.
