# A ship that has only ever read, and is seeded from a copy of a closed depot's folder, lists that one's superseded values as its own

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a leaf that has never written, and a new disk there from a copy of the folder of a depot that has been closed, or from its backup by `450e2491`. A discard of the ship's list then destroys that depot's values. Seed a ship from a depot that is still open.

**Found by:** the model that fixed [the same bug for backups](restored-ship-that-only-reads-takes-over-a-closed-depots-values.md). The kind and rank are model-labelled.

## The cause

A depot may be turned into a leaf on its own folder, and must then inherit its values. Only a restore marks a folder as a seed, so a copy passes for that folder.

## What was tried

The fix for backups was the attempt, and does not reach these. To deny every leaf would break the runbook that turns a depot into one.
Nothing else has been tried.

## The test

`lab/bugs/testdata/ship-seeded-from-a-copied-folder-takes-over-a-closed-depots-values` stages the copied folder on real nodes, and is expected to fail.
