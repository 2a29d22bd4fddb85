# A depot on a plain copy and a laggard make a majority, and say that an old epoch is fresh

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** Only if a depot is put back on a copy of its folder, not by `tideline restore`, and can reach only depots that have missed all that it wrote since.

## How it showed
Of three voters, one missed an epoch. Another was put back on a copy and met only that one. Both answered 404 with `"stale": false` for a final write. They could make no epoch.

## The cause
Both see exactly what they would if the third depot had been destroyed, and the second had merely restarted.

## The fix
We tried counting a voter's testimony only if it is sure, as its votes are counted. But then two survivors of three, one of which has restarted, stay stale until an operator vouches, and so does a whole swarm after a power cut while one depot is away.
That breaks the promise of convergence: `TestAnEpochOutlivesTheOnlyDepotThatKnewOfIt` and `TestAListenerKeepsADestroyedDepotsWritesThroughAPowerCut` in `lab/sim` fail.
The two cases look the same, so no rule can keep both promises. We kept the one that ordinary restarts rely on. The change is one line, in `testify`.

## What it cost
Nothing.

## The test
`lab/bugs/testdata/plain-copy-and-a-laggard-say-fresh`, which is expected to fail.
