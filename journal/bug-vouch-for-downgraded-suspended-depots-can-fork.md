# A vouch for suspended depots that have gone back to the previous release can fork the swarm

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes a swarm of eleven voters or more that is still in format 8, two or more upgraded depots that are suspended while away and then go back to `450e2491`, a vouch for those, and another voter whose disk is put back. The upgrade runbook says not to vouch for them.

**Found by:** the developer of [suspended seats](150-suspending-absent-voters.md), in the model of the vote. It has not been staged on real nodes.

## How it showed

The model finds two successors, though every vouch was true, and only one disk was put back.

## The cause

The old release knows of no marks, so a vouch makes its vote sure, and it counts a sure majority of all the seats. The new one wants a sure majority of the unmarked seats. Those two need not share a voter that remembers.

Of eleven voters, five are away, and two of those are suspended. The two go back, are vouched for, and decide with four others. One of the four is then put back. It and the other five are six of eleven, and five sure of nine, and decide again.

## What would fix it

Suspend no seat until the epoch is in format 9, when no depot can go back. A swarm with many away could then restart only a few depots at a time until its upgrade has ended.

## The test

`lab/bugs/testdata/vouch-for-downgraded-suspended-depots-can-fork` runs the model, and is expected to fail. The model takes its marks as given, so that fix would need a test of its own in `internal/protocol/compact`.
