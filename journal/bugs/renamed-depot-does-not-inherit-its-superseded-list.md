# A removed depot that returns under a new name does not get its superseded values back

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took a folder that had none of its list's present files, as when the keepers had rewritten that list since the removal. The values stayed listed under the old name.

**Found by:** a model testing upgrades on real nodes, in 5 of 6 runs of one random story. The kind and rank are model-labelled.

## How it showed

After `status --wait` had passed, the list of the new name was empty, and that of the old name had all five values.

## The cause

`Aside.inherit` looked only among the lists that the node holds, or has files of. A trace showed that it found none, and so marked the folder as its own for good. That the keepers had merged the list's two segments meanwhile is by reading.

## The fix

It goes by the catalog: every list of the removed depot is its heir's. `status --wait` waits for that too. It costs one look through the catalog, at a start under a new name.

## The test

`TestARenamedDepotKeepsAListOfWhichItHasNoFile`, in `internal/daemon/node`.
