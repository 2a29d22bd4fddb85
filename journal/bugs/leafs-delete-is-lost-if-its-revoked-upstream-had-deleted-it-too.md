# A full leaf's delete, or removal of a field, is undone if its upstream had done the same and is then revoked

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a revoked upstream whose last changes only the leaf has.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: B1, D2. The document and the field were back at every node, and nothing was listed.

## The cause

The leaf's write found nothing to do, and left no entry. So the leaf saw no need of its upstream's changes, and dropped them.

## The fix

A full leaf now takes the same values again, [as a partial one does](partial-leaf-loses-half-of-its-put-with-its-upstream.md). That is one entry for each such delete or field.

## The test

`TestALeafsRemovalsOutliveTheSameOfItsRevokedUpstreams` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/leafs-delete-is-lost-if-its-revoked-upstream-had-deleted-it-too` stages it on real nodes.
