# A swarm whose disks all fall behind can go minutes without an epoch

**Status:** open

**Rank:** 2, crash or hang

**Exposed:** It has shown once, in the simulator, when no depot's disk kept up with the writes. History piles up meanwhile, and some writes are refused. No loss was seen, but the history ends before its audit.

**Found by:** history 5236 at `faccd8a8`.

## How it showed

Three depots with no injected fault were asked for an epoch, and had none two minutes later. All three kept refusing their neighbours' changes, saying that the disk was not keeping up. No homecoming was called.

## The cause

It has not been traced in the code. In each of the last two ballots, the depot that had folded a candidate began again, since no depot had kept all that lapses.
By then it could not, because the cut fell among joined changes. In the last, neither could the other two. Whether it ends once the load does was not tried.

## The test

Seed 1 of `TestHistoriesInAStar` shows the same steps at `889feeb3`, and `lab/sim/testdata/open.txt` expects it to fail. It needs a reproduction that does not depend on a seed.
