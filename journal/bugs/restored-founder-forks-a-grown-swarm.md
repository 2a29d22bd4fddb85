# A founder on a copy from the first day made epochs alone, and its writes never reached the swarm

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took a copy of a sole voter, started out of touch; a founder with no `--peer` must still never be put back on a copy from before anybody joined.

## How it showed
The founder was put back on a copy made just after `init`, with its link down. It called itself current, took a write, and committed a second epoch 2. Neither side would then follow the other.

## The cause
On that copy the founder is the only voter and the only member, so it was a majority by itself.

## The fix
A sole voter that has restarted is `offline`, and abstains, until it has met another node or an operator has vouched for it. The first thing that a neighbour says is which epoch is newest. After 30 s an alarm gives both cures.
Only a node that knows of no other member, and has no `--peer` but itself, need not wait.

Two cases cannot be told from the founding of a swarm, since the disk, the settings and all that the node hears are the same. One is a first-day copy with no `--peer`. The other is one whose first neighbour is an empty disk.
A flag of `init` for "alone" would close the first, but a plain `init` and `serve` would then no longer give a working node. A depot that has forked still has no way back but to export its data, for which it needs `--join-without-majority`.

## What it cost
A founder that is given `--peer` is `offline` until a second depot starts, so a script must start another before it waits for the founder. The runbooks now do. So is the founder of a refounded swarm, and a restarted sole voter whose other members are all away, unless vouched for.

## The test
`TestAFounderOnACopyFromTheFirstDayMakesNoEpochAlone` in `internal/replica`.

A review forked the swarm [through laggards](founder-on-an-old-copy-forks-with-laggards.md) and [by an overdue timer](founder-on-an-overdue-copy-forks-at-once.md), and both are fixed. The cases that cannot be told from founding are [an open bug](sole-voter-on-an-old-copy-still-forks.md).
