# A superseded list that lacks what a homecoming dropped passes for whole, if more epochs come before custodians have stood in

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** A depot must be away again after a homecoming, or log `same=false`. Then it takes two more epochs before its values are listed, or in a large swarm probably one. It ends when they are, and nothing is lost.

**Found by:** a model that was reading why 14 lists were refused on 600 nodes. The kind and rank are model-labelled.

## How it showed

One of 20 depots hands in its backlog, of which the fold drops a value, and is cut off again. Two compactions follow within the 15 s that custodians wait. Then 12 of the 17 stayers take its empty list for whole. It has the value once it is back.

The test asks what a page's handler asks, and does not go through HTTP. A backup asks the same, and so would not say that it lacks the value. That was not staged.

## The cause

`lackingDropped` holds a list to the manifest's tally only for the node's own epoch, and `SayStoodIn` writes no count for an earlier one. After that a node goes by its own spools, and by those of the new epoch's eight custodians, who tell only of that epoch and its parent.

Among 20 depots some of those had the spool, so the first epoch did no harm. Among 600 they have a few shards of 123, so by the code one epoch is enough.

## What is left to try

Keep the counts, and hold a list to them, for every drop that the manifest remembers. Custodians then write more changes, which redraws the histories. A custodian of 0.4.0 gives no count after the next epoch, so its lists must not be refused for good.

## The test

`lab/bugs/testdata/short-list-passes-for-whole-after-a-later-epoch` is expected to fail.
