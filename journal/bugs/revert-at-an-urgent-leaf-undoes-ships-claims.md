# `revert`, run at a leaf whose prefix is urgent, undoes a ship's claim as its depot's own write

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes only plain use.

**Found by:** a model testing the operator's tools on real nodes. The kind and rank are model-labelled.

## How it showed

Promise: BK6. With the depot as `--node`, and no `--leaves`, the ship's crane was set free. With the ship as `--node`, nothing was reported.

## The cause

The lane answers the scan, and is sent none of the notes under `view.ProxyKey`. So it never said `may_be_a_leafs`, which `revert` took for proof.

## The fix

A node that has no notes says `may_be_a_leafs` of every conditional or folded write. To send it the notes would tell it of other keys, and change the hash of its extract.
So `revert` at such a leaf leaves more for the operator than at a depot.

## The test

`TestAPartialLeafDoesNotPassItsClaimOffAsItsDepots` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/revert-at-an-urgent-leaf-undoes-ships-claims` stages it on real nodes.
