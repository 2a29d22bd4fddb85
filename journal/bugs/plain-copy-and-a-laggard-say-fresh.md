# A depot whose whole disk is put back and a laggard make a majority, and say that an old epoch is fresh

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** Only if a depot's whole disk or machine is put back to an earlier state (a copy of its folder is safe), and it can reach only depots that have missed all that it wrote since.

## How it showed
Of three voters, one missed an epoch. Another was put back on a copy and met only that one. Both answered 404 with `"stale": false` for a final write. They could make no epoch.

## The cause
Both saw exactly what they would if the third depot had been destroyed, and the second had merely restarted. So the copy's testimony counted toward the majority that makes a node fresh.

## The fix
A copy of the folder is now told from a restart: the file `origin` holds its own inode number and time of creation, which no copy can keep. A copy testifies only as an empty disk does until it has caught up with a depot that has a proof, or with all the voters.
It serves meanwhile, and it and the laggard are stale. That outlasts a restart, and an alarm says why.

A disk whose machine has rebooted or been put back is now held to the same rule, since it has lost its witness ([journal 381](../381-a-witness-outside-the-disk.md)). The rest of this file is why that was once called a limit.

An image of the whole disk keeps those too. The two depots then read the same bytes and get the same frames as two survivors of three, of which one has restarted. Either both pairs say fresh, or both say stale.
The promise of convergence has the survivors stop being stale within 60 s, so no rule keeps both promises.

We tried the other choice, which is one line in `testify`: count a voter's testimony only if it is sure. Two survivors of three then stay stale after any restart until an operator vouches, and so does a whole swarm after a power cut while one depot is away.
`TestAnEpochOutlivesTheOnlyDepotThatKnewOfIt` and `TestAListenerKeepsADestroyedDepotsWritesThroughAPowerCut` in `lab/sim` fail. We kept the promise that ordinary restarts rely on.
After putting back a machine, delete `origin` before you start the node, and it is safe.

A review checked the argument and found no gap in it. It did find that [a copy written over its folder could pass](copy-written-over-its-folder-passes-for-the-original.md). A restart on tmpfs, a new mount of an overlayfs, and a rename or `chown` of the folder were not taken for copies.

## The two histories

An image of C's disk is taken as B is cut off.

1. C writes, and makes an epoch with A. C's machine is then put back to the image, and meets only B.
2. C is switched off at the moment of the image, and A is destroyed. Later C starts, and meets B.

B and C have the same disks and clocks in both, and hear the same. They must be stale in the first, and fresh in the second.

## A second look

The argument needs an image that is no older than B's last word from C. If it is older, and C wrote anything in between, B shows it that, and C joins again. That is so today.
If C wrote nothing in between, B could still say "I heard you after your disk says that you stopped". That was not built. It needs B to have stayed up, and a depot that was idle from the image to the cut and not afterwards; and the time in C's record is good only to 20 s.

## What it cost
A folder that was only moved counts as a copy too. If the others cannot make a majority without it, and none of them is fresh, all are stale until the absent voters return or an operator vouches for it.

## The test
`TestACopyAndALaggardAreStale` in `internal/replica`, and `TestAFolderShowsWhetherItIsACopy` in `internal/daemon/node`. The reproduction is now `TestADepotThatIsPutBackAndALaggardAreNoMajority` in `internal/replica`, and starts the depot with no witness.
