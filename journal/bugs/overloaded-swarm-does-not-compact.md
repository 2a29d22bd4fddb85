# A swarm whose disks all fall behind can go minutes without an epoch

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** It has shown once, in the simulator, when no depot's disk kept up with the writes. History piles up meanwhile, and some writes are refused. No loss was seen, but the history ends before its audit.

**Found by:** history 5236 at `faccd8a8`.

## How it showed

Three depots with no injected fault were asked for an epoch, and had none two minutes later. All three kept refusing their neighbours' changes, saying that the disk was not keeping up. No homecoming was called.

## The cause

A depot that is no custodian folds a second time, as one, if no custodian has borne witness within five seconds and four times its own fold.
It took a new view for that. Under load, the memtables that could part the changes at the cut had gone by then. So a sound fold was thrown away, in ballot after ballot.

## The fix

A fold keeps its view until it has borne witness, and folds again from that (`store.Folding`).

The cost is the memtables and files of that view, for as long as the wait. While the vote is alive it pins most of those anyway. It was not measured.

## The test

`TestACustodianThatCannotFoldHoldsUpNoBusySwarm`, in `internal/replica`.
