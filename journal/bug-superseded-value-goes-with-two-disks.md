# A superseded value that every depot once had is lost if two particular disks go at once

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes a depot and the one that keeps the copy of its superseded values both losing their disks, or going back to old ones, before either has caught up. Only values that had already lost to a later write are gone. An alarm says so, and a backup brings them back.

## How it showed

The check against the promises used to allow this, and reported it once it no longer did (`twoold`, seed 788767). Two depots of five went back to old disks at once. One's list of superseded values then answered 503, with an alarm that some were gone for good.
Until an operator clears that loss, the values that the depot still has are refused too.

The contract promises a superseded value only two disks. But the first promise is that every acknowledged write shows or is listed, and three disks that had held these were sound.

## The cause

It is by design. Once a list is on two disks, all other depots forget its values, to save room.

## The fix

None has been tried. More copies would make it rarer: a majority of a small swarm, or a fixed few in a large one. Only a copy at every depot would end it, which is the cost that the design avoids.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/superseded-value-goes-with-two-disks/run`, on five real nodes, which is expected to fail.
