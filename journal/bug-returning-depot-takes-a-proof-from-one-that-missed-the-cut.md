# After a short outage, a depot that knew it was offline says that it is fresh before it has caught up

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** Only if several depots are cut off together for about ten seconds, so that some notice and others do not: the former can then answer `"stale": false` while they still lack the writes of those seconds.

## How it showed

In the scenario `many` of `lab/promises`, seven nodes of fifteen were cut off for nine seconds. Two said that they were offline, and a quarter of a second after the links came back said that they were current.
They had none of the majority's writes since the cut (P19).

## The cause

A returning node is fresh once it holds all that a neighbour with a proof did: see [the earlier bug](bug-returning-region-says-fresh-while-behind.md).
It seems that a neighbour which was cut off too, but had not yet noticed, still has its proof from before the cut, and passes it on.

## The fix

None has been tried. A neighbour's proof could count only if that neighbour has come to hold what a majority did since the asker lost its own.

## What it cost

Nothing.

## The test

`lab/bugs/testdata/returning-depot-takes-a-proof-from-one-that-missed-the-cut/run`, which is expected to fail. It runs on the simulated network, in a second.
