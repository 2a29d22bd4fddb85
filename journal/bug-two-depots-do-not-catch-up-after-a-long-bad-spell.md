# After long faults with corrupted frames, two depots had not caught up a minute after the links healed

**Status:** open

**Rank:** 3, broken promise

**Exposed:** It has been seen once, in one of 9,600 simulated histories. The two depots said that they were behind, and nothing is known to be lost.

**Found by:** the simulator, in history 6745 at `7bc3ddb`.

## How it showed

Four depots had 154 s of faults, with a wiped disk, an old copy and corrupted frames. All were on one epoch 13 s after the heal. After 60 s the wiped one was still `joining`, and another still `rejoining`.

## The cause

It is not known, and nor is whether they would have caught up later. The history takes over a hundred times as long to play as most, which suggests that some transfer is repeated.

## The fix

None has been tried.

## What it cost

Nothing so far.

## The test

History 6745, which `lab/sim/testdata/open.txt` expects to fail, and which `lab/bugs/testdata/two-depots-do-not-catch-up-after-a-long-bad-spell` plays. A change to a protocol may turn that seed into another history, so it still needs a script of its own.
