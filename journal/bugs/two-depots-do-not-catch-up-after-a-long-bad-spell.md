# After long faults with corrupted frames, two depots had not caught up a minute after the links healed

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** Depots on a long path that needed a backlog of many runs, from a neighbour that had just sent the later part of it to another depot. They caught up slowly for a minute, and said that they were behind. Nothing was lost.

**Found by:** the simulator, in history 6745 at `7bc3ddb`.

## How it showed

Four depots on geostationary links had 154 s of faults, with a wiped disk, an old copy and corrupted frames. All were on one epoch 13 s after the heal. After 60 s the wiped one was still `joining`, and another still `rejoining`. They were current after 64 s.

## The cause

The corrupted frames only set the stage. One writer's backlog came to about a hundred runs, since the simulator makes them tiny. A node packs a backlog's next runs before they are asked for, until it holds 4 MB or 32 runs beyond the neighbour that will use them.
It counted every run of that writer which began further on. Here it still held some forty from the end of the backlog, packed for a depot that had lacked only those. So it packed nothing ahead for the two that lacked the start.
They asked for each run in turn, at two round trips apiece, until those later runs expired a minute after their last use.

The history is slow to play only because the model judges each answer against thousands of undecided claims. No transfer was repeated.

## The fix

Only the runs between the neighbour and the next one to be packed count as ahead of it. The bound on all runs that nobody has read is unchanged.

## What it cost

A node that serves two neighbours at different places in a backlog may hold up to 4 MB of runs ahead of each.

## The test

`TestRunsArePackedAheadThoughLaterOnesAreHeldForAnotherNeighbour`, in `internal/protocol/relay`, needs no seed. Its last depot took 63 s of simulated time, and takes 12.
