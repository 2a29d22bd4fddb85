# A claim that had lost, and stands after all, can have a value that is neither shown nor listed

**Status:** open

**Rank:** 3, lost data

**Exposed:** It has shown in one simulated history. It took a claim whose rival later lost, a second claim of that field at the same depot, and then a conditional and a plain write of it at another. The plain value rightly shows, but the first is not among the conflicts.

**Found by:** history 7457 at `a64bb8a5`. The kind and rank are model-labelled.

## How it showed

1. Depot c's conditional put of a field loses to a batch of b's.
2. Depot c sees that, and claims the field again.
3. Depot b replaces that value by a conditional put, and its own by a plain patch.
4. A delete of its other key fells b's batch, and the later claims with it. So c's first put stands.

Its value was then in no list, though no write that stands had been shown it.

## The cause

By reading: a value goes on naming what its writer's last one named (`editor.nameRivals`). So the patch names c's second claim, and a name covers all of a writer's earlier changes. We do not know whether format 9 does the same.

## What is left to try

No fix has been tried. An inherited name could spare a value that may yet stand, as a new one does.

## The test

`lab/sim/testdata/open.txt` expects that history to fail. It needs a reproduction that does not depend on a seed.
