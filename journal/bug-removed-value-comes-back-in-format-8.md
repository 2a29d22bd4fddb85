# Until a swarm is in format 9, a removed value can come back with its retry

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a swarm that is still in format 8, and a client that removes a value at a depot which has its retry, but not yet the claim that made the original lose.

## How it showed

In history 7822 a depot put a document without a field, while it held a retry of that value which did not count. The original then lost, and the field showed again.

## The cause

The removal names only the original. [The fix](bug-removed-value-comes-back-with-its-retry.md) changes the entries that a write makes, so it applies only in format 9.

## What is left to try

Nothing, while depots of the earlier release must agree with these. Finishing the upgrade ends it.

## The test

History 7822 is expected to fail, and `lab/sim/testdata/open.txt` names it.
