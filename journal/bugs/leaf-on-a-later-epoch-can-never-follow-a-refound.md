# After a refound, a partial leaf that is one epoch ahead of the surviving depots can neither follow nor refound, so its acknowledged writes never land

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the operator's tools on real nodes, at f4a07a2b. The kind and rank are model-labelled.

## How it showed

Takes: rare (a lost majority, with a survivor that was an epoch behind or is restored from a backup).
Promise: BK10, every survivor, "every leaf" too, brings all its writes; one on a later epoch refuses to start, and "if the new swarm has not compacted yet, refound again
  on that depot ... Nothing is lost" (docs/runbooks/lost-majority.md). docs/leaves.md: a leaf keeps every write through "any loss of its upstream".
What a user does: two of three depots are destroyed while the third is an epoch behind. Refounds there, and gives the ship the ticket. Does what the refusal says.
Expected: the ship's write reaches the survivor.
Got: `serve --follow` exits: "Run `tideline refound` here instead". `refound` there exits: "the credential is a leaf's". It makes no backup either.
  A full leaf with --urgent is refused likewise by the code: "Refound at another, and start this leaf with its ticket".

With --control the survivor misses no epoch.

## The cause

internal/replica/refound.go, Ticket.admits, refuses any later epoch, even for a leaf whose unsent writes could be replayed; internal/daemon/node/offline.go, Refound.

## The fix

The leaf still cannot follow. Any of its own writes that the lost epoch folded are no longer changes, so its later ones would follow a gap, and no change may go back an epoch. Following would work only if nothing at all had been written in that epoch, as in the script.
So it is a fork, and has a fork's cure: `carry-over` now opens a partial leaf's folder, and a lane's, and compares only the keys that each has. The refusal names that. It also brings over what other depots had written to those keys in the lost epoch. Before, it passed over a lane's writes in silence.

The script tried only `refound` after the refusal. It now does what the refusal says, and also requires that the leaf then joins and shows its write.

## The test

`TestTheWritesOfALeafWhoseEpochIsLostAreCarriedOver` in `e2e`.
`lab/bugs/testdata/leaf-on-a-later-epoch-can-never-follow-a-refound` stages it on real nodes.
