# A ship that has only ever read, and is restored from the backup of a depot that has since been closed, lists that one's superseded values as its own

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes plain use: a leaf that has never written, and a new disk there from the backup of a depot that has since been closed. A discard of the ship's list then destroys that depot's values.

**Found by:** a model testing lists and leaves on real nodes. `f4a07a2b` has it too. The kind and rank are model-labelled.

## How it showed

The ship had lost no race, and listed five values under its own name, in 10 runs of 10. That breaks Q11.

## The cause

[The fix for depots](restored-depot-takes-over-a-closed-depots-lists.md) takes a node for the removed depot under a new name, unless its own name has made changes on another folder. A leaf makes none by joining.

## The fix

A leaf inherits only the very folder on which a depot ran, as when that is turned into a leaf. A restore marks its folder as a seed, until the node has settled whose it is.
To deny every leaf would have broken that runbook.

A copy of a depot's folder has no such mark, and nor has the list in a backup of `450e2491`. A ship that has never written [still inherits from those](ship-seeded-from-a-copied-folder-takes-over-a-closed-depots-values.md).

## What it cost

A closed depot that starts again as a leaf, from its backup and not its folder, finds its old values only under its old name. A restored node writes one more small file.

## The test

`TestALeafInheritsADepotsFolderAndNotItsBackup` in `lab/leafsim`. `lab/bugs/testdata/restored-ship-that-only-reads-takes-over-a-closed-depots-values` stages it on real nodes.
