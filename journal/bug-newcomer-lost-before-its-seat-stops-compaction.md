# A newcomer that is destroyed just before it gets its seat can leave an epoch with half its voters gone

**Status:** given up

**Rank:** 3, crash or hang

**Exposed:** A small swarm that loses a voter for good, and in the same epoch a depot that has only just joined, may have to be refounded; nothing is lost.

## How it showed

A simulated history destroyed one voter of three, and then a newcomer. The next epoch named four voters, two of them gone, and the swarm could not compact again.

History 93000260, at `a041b65`, met it another way. The newcomer was destroyed 8 s before the fold that seated it, and its removal was asked only of a depot that had no epoch yet. The other voter had lost its disk, and a twin of it had cast its vote and been destroyed.
That voter could then hear no majority, so it went on answering 503 `joining`. Its alarm named `--join-without-majority`.

## The cause

A proposal that seated the newcomer had been accepted before it was destroyed, and so had to be chosen. The operator had seen a majority of the present voters alive throughout.

## The fix

None keeps the other promises. A depot that has joined is a voter from the next epoch, and without a majority of the voters there is no next epoch.
Take a newcomer that is destroyed just after its last message. Until the epoch is committed, the others see exactly what they would if it were alive, so they must seat it. They are then two voters of four, as they would be had it been destroyed a moment after the commit, and that is a lost majority.
The smallest case is a founder and its first newcomer, with every voter in touch.

Two ways round it were worked out on paper, and each covers only some cases:

- Seat only so many newcomers that the earlier voters in touch stay a majority without them. A founder could then never seat anybody. If the rule applied only while a voter is away, a depot that is brought in to replace that one would get no vote.
- Let exactly half of the voters decide, once the one newcomer among the rest has been removed. That half meets every majority, so it is safe. But it does nothing if two newcomers are lost, and it adds a second kind of quorum to the vote.

The simulator was at first changed to avoid the case, and a review had that taken back.

A review checked this argument and found no gap. Two cases have since been prevented: a newcomer that is [removed before the voters have cleared its seat](bug-lagging-proposer-seats-a-removed-newcomer.md), and one that has been [missed for a minute](bug-lost-newcomers-keep-a-majority-stale.md). The reproduction only destroys it, during the fold.

Nothing is lost, and every depot that has caught up goes on serving. The alarm says to [refound](../docs/runbooks/lost-majority.md), which gets out of it. To avoid it, remove a voter that is gone before you add its replacement.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/newcomer-lost-before-its-seat-stops-compaction`, which is expected to fail, as is any history that `lab/sim/testdata/open.txt` names for it.
