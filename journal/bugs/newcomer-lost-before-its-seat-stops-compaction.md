# A newcomer that is destroyed just before it gets its seat can leave an epoch with half its voters gone

**Status:** open

**Rank:** 3, crash or hang

**Exposed:** A small swarm that loses both a voter and a depot that has only just joined, for good and within one fold, may have to be refounded; nothing is lost.

## How it showed

A simulated history destroyed one voter of three, and then a newcomer. The next epoch named four voters, two of them gone, and the swarm could not compact again.

History 93000260, at `a041b65`, met it another way. The newcomer was destroyed 8 s before the fold that seated it, and its removal was asked only of a depot that had no epoch yet. The other voter had lost its disk, and a twin of it had cast its vote and been destroyed.
That voter could then hear no majority, so it went on answering 503 `joining`. Its alarm named `--join-without-majority`.

## The cause

A proposal that seated the newcomer had been accepted before it was destroyed, and so had to be chosen. The operator had seen a majority of the present voters alive throughout.

## What was fixed

With one voter of three silent, a fourth seat only does harm: any three of the four include two of the three. So a lone newcomer now gets no seat while just a bare majority of the voters answers the ballot. It gets one when another voter returns, or the silent one is removed, or a second newcomer comes.
This had been turned down in a wider form, which let a founder seat nobody, and gave no vote to a replacement for a lost voter. The narrow form withholds only a seat that could never be of use.

A newcomer that is [removed before the voters have cleared its seat](lagging-proposer-seats-a-removed-newcomer.md) gets none either, nor one that has been [missed for a minute](lost-newcomers-keep-a-majority-stale.md). Nor does [one that has gone out of touch](silent-newcomer-gets-a-seat.md).

## What is left

All three voters answer the ballot, and the newcomer is in touch. Then:

1. All four live on. The newcomer must get its vote, or a swarm could never grow.
2. The newcomer and one voter are destroyed just after their last messages.

Until the epoch is committed, the other two see the same in both, so they seat it. They are then two voters of four, as they would be had both been destroyed a moment after the commit, and that is a lost majority. A delay before the seat only moves that moment.

This passed for a limit, until a model that tried to break the argument saw that waiting cures it. If newcomers were seated in pairs, no seat would raise the quorum without raising what the swarm can lose. That has not been tried. A fourth depot would then have no vote until a fifth came.

Exactly half of the voters could safely decide, if the other half had the newest seat. But a side with half of the voters is promised to commit no epoch, and it would do nothing for two lost newcomers.

Nothing is lost, and every depot that has caught up goes on serving. The alarm says to [refound](../../docs/runbooks/lost-majority.md), which gets out of it.

## What it cost

A ballot that would seat a lone newcomer waits for one answer beyond a bare majority, for about a second at most.

## The test

`TestANewcomerGetsNoSeatThatWouldOnlyRaiseTheQuorum` in `internal/replica` is the case that was fixed. `lab/bugs/testdata/newcomer-lost-before-its-seat-stops-compaction` is the second history, and is expected to fail, as is any history that `lab/sim/testdata/open.txt` names for it.
