# An epoch can end a suspension that has just been made, so that one restart stops compaction until the absent return

**Status:** fixed

**Rank:** 3, crash or hang

**Exposed:** A swarm of ten voters or more, of which nearly half have just been cut off, that compacts within seconds and then restarts a voter. Nothing is lost.

**Found by:** [a model testing suspended seats on real nodes](../182-hand-ins-and-seats-on-real-nodes.md), in one round of 35. The kind and rank are model-labelled.

## How it showed

Six voters of 14 were cut off, and a seat was suspended. Within a second an epoch was committed, and a voter was killed. No seat was suspended after that, and compaction stalled.

## The cause

Each draft marks the seats afresh, by who its owner knows to be away. An owner that had yet to miss some of the absent saw no need for a suspension.
A simulated story shows that. The round on real nodes fits it, but was not run again.

## The fix

Once more seats have been suspended, a draft keeps the suspensions of all who have not answered, for as long as word of who is in touch takes to spread.

The cost: such a seat is given back some seconds later, or about a minute among 600 voters. A voter that returns still asks for its own at once.

## The test

`TestAProposerThatHasYetToMissTheAbsentEndsNoSuspension`, in `internal/protocol/compact`.
