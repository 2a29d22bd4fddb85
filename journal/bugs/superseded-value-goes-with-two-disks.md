# A superseded value that every depot once had is lost if four particular disks go at once

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It took a swarm of eight or more, in which a depot and all three that keep a copy of its superseded values lost their disks, or went back to old ones, before any had caught up. Only values that had already lost to a later write were gone.

## How it showed

It took two disks at first. The check against the promises used to allow this, and reported it once it no longer did (`twoold`, seed 788767). Two depots of five went back to old disks at once. One's list of superseded values then answered 503, with an alarm that some were gone for good.

The first promise is that every acknowledged write shows or is listed, and three disks that had held these were sound.

## The cause

It was by design. Once a list had been copied, all other depots forgot its values, to save room. It had one copy, and later three, which [only moved the number](../181-a-review-of-changed-checks.md).

## The fix

No depot forgets. Each keeps a spare copy of the segments whose values have been in every depot's documents, and a value is withdrawn only once they all have it. Holders that lose their disks get the list back from any spare.
[Journal 265](../265-spare-copies.md) has the design, what it costs, and what it leaves.

## The test

`TestAValueThatEveryDepotHadOutlivesAllItsHolders` and `TestAListOutlivesTheRemovalOfAllItsHolders` in `internal/replica`. The simulator requires that a healed swarm has each such value on every disk.
`lab/bugs/testdata/superseded-value-goes-with-two-disks/run` (at `ad775b05`) takes the disks of all the holders, on eight real nodes.
