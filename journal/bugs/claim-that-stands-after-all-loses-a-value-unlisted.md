# A claim that had lost, and stands after all, can have a value that is neither shown nor listed

**Status:** fixed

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

A value goes on naming what its writer's last one named (`editor.nameRivals`). So the patch names c's second claim, and a name covers all of a writer's earlier changes. Format 9 did the same.

## The fix

A write that may outlast its writer's last value takes over from it no name of a writer who has a value that may yet stand (`sparing.passedOnBy`). It names that writer's other values as a first write would, and so spares that one.
A plain removal made the same mistake, and goes by the same rule. Only what a writer records changes, so it holds in every format.
The first form applied that to claims on the field too. They then needed the whole document, and `TestWritingOverAContestedFieldCostsNoMoreAsLostClaimsPileUp` failed. Such a claim falls with all that it found there, so it keeps the names.

It costs one Removal that spares, in a field with a lost claim. Other fields write the same bytes, whatever the number of writers.

## The test

`TestAPlainWriteSparesALostValueThatItsWritersClaimHadNamed` in `internal/crdt`.
