# A newcomer that is destroyed just before it gets its seat can leave an epoch with half its voters gone

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** A small swarm that loses a voter for good, and in the same epoch a depot that has only just joined, may have to be refounded; nothing is lost.

## How it showed

A simulated history destroyed one voter of three, and then a newcomer. The next epoch named four voters, two of them gone, and the swarm could not compact again.

## The cause

A proposal that seated the newcomer had been accepted before it was destroyed, and so had to be chosen. The operator had seen a majority of the present voters alive throughout.

## The fix

None has been built. The simulator was at first changed to avoid the case, and a review had that taken back. An epoch could seat only so many newcomers that the earlier voters in touch remain a majority without them.

## What it cost

Nothing yet.

## The test

The history that `lab/sim/testdata/open.txt` names for it, which is expected to fail.
