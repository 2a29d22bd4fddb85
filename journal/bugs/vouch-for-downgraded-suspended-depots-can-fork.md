# A vouch for suspended depots that have gone back to the previous release can fork the swarm

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a swarm of eleven voters or more that is still in format 8, two or more upgraded depots that are suspended while away and then go back to `450e2491`, a vouch for those, and another voter whose disk is put back.

**Found by:** the developer of [suspended seats](../150-suspending-absent-voters.md), in the model of the vote. It has not been staged on real nodes.

## How it showed

The model finds two successors, though every vouch was true, and only one disk was put back.

## The cause

The old release knows of no marks, so a vouch makes its vote sure, and it counts a sure majority of all the seats. The new one wants a sure majority of the unmarked seats. Those two need not share a voter that remembers.

Of eleven voters, five are away, and two of those are suspended. The two go back, are vouched for, and decide with four others. One of the four is then put back. It and the other five are six of eleven, and five sure of nine, and decide again.

## The fix

No seat is suspended until the epoch is in format 9, when no depot can go back. No release had the fault.

## What it cost

A swarm with nearly half of its depots away can restart only a few at a time until its upgrade has ended. `members can-restart` says how many.

## The test

`TestNoSeatIsSuspendedWhileItsDepotCanGoBackARelease` in `internal/replica/membership`. The model takes its marks as given, so it cannot show the fix.
