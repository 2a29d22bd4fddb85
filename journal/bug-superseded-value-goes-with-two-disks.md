# A superseded value that every depot once had is lost if four particular disks go at once

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes a swarm of eight or more, in which a depot and all three that keep a copy of its superseded values lose their disks, or go back to old ones, before any has caught up. Fewer will do only while fewer than four depots are in touch. Only values that had already lost to a later write are gone. An alarm says so, and a backup brings them back.

## How it showed

It took two disks at first. The check against the promises used to allow this, and reported it once it no longer did (`twoold`, seed 788767). Two depots of five went back to old disks at once. One's list of superseded values then answered 503, with an alarm that some were gone for good.

The contract promises a superseded value only two disks. But the first promise is that every acknowledged write shows or is listed, and three disks that had held these were sound.

## The cause

It is by design. Once a list has been copied, all other depots forget its values, to save room. It had one copy.

## What was done

A value is withdrawn only once three other depots have it, or all that are in touch if those are fewer. In a swarm of up to seven, every depot then keeps it, so it outlives any disks but one.
That costs such a swarm up to six copies of each list, where it had three. A list is copied again when a holder has been away for a minute.

## What it takes to remove the rest

Take any depot, and two histories. In the first, depot A wrote `"unsafe"`, which lost, and was withdrawn. In the second it wrote `"clear"`, and all else is the same. Every disk but that depot's is then destroyed.
To list the right value, the last disk must differ between the two. That holds of every depot and every value, so each disk must keep all superseded values whole. A program that lets any depot forget one has two histories that it cannot tell apart.

We tried to break that in two ways.

- **Never forget.** That does remove the bug. But each of 600 depots would keep all their lists for 30 days. If one write in 500 is superseded, at 30,000 writes a second and 17 bytes each, that is 2.6 GB beside 4 GB of documents, and most of a returning depot's backlog would have to cross every link. The promises choose that a superseded value need not be at every depot.
- **Code it in parts.** The room of four copies would hold 16 parts of which any four suffice, and outlive the loss of 12 disks. So four is not the most that this room can buy. But it only moves the number. Every read of an absent depot's list would need four depots, and a withdrawal would wait for 16. It was not built.

## Why it is open

The argument binds only a program that forgets, and the first option above removes the bug. Four copies are a choice of cost, however sound. So [a review](181-a-review-of-changed-checks.md) took this off the limits.
Keeping every list at every depot would fix it, and coding the lists in parts would take it from four disks to thirteen.

## The test

`lab/bugs/testdata/superseded-value-goes-with-two-disks/run` takes the disks of all the holders, on eight real nodes, and is expected to fail.
`TestAListOutlivesItsOwnersDiskAndTwoMore` and `TestEveryDepotOfASmallSwarmKeepsEveryList` in `internal/daemon/node` hold the harm to that.
