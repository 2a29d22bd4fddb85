# A depot that starts just after a cut says that it is fresh, though it has heard no majority

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a start within seconds of a cut, beside a neighbour that was cut off too. It ended when that neighbour noticed.

**Found by:** a tester of the core, with the check against the promises, on real nodes.

## How it showed

In the scenario `overlap`, with seed 604, a node started on the minority's side of a cut, and was fresh for 2 s (P19).

## The cause

Its neighbour had yet to notice the cut, and handed it both the lease and the proof from before.

## The fix

A node takes its first proof from a neighbour only if that one has heard from a majority since the node started. An empty disk already asked for as much, so no frame has changed.
The neighbour itself [is still fresh until it notices](cut-off-depot-says-fresh-for-some-seconds.md).

## What it cost

After a start, a node may be stale for another round or two of the lease, which is a few seconds. It serves meanwhile.

## The test

`TestADepotThatStartsJustAfterACutTakesNoProofFromOneThatHasYetToNoticeIt` in `internal/replica`.
