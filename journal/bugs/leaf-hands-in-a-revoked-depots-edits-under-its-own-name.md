# A revoked depot's edits reach the whole swarm under a leaf's name, though the leaf has written nothing since the revocation

**Status:** fixed

**Rank:** 2, security

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a revoked depot that still feeds a leaf, a document that the leaf has patched since the last epoch, and a restart of the leaf.
Promise: A2; docs/security.md#between-depots: a leaf drops a revoked upstream's changes.
Expected: the order keeps crane 1 and its seal.
Got: every depot shows the forged value and the forged removal, as a write of the leaf's. So with --partial, where nothing was ever handed back.

With --control the leaf has not patched the order.

## The cause

044ae550, a regression. Store.Without restates any going value in any document that has a write of this disk's (ownKeysWith), even an earlier patch of
another field, and after a restart reliedOn covers every change. The bug's file admits the needless restating, but not that it undoes 7db5fb5a.

## The fix

The change that caused it was taken back. [The bug that it had mended](partial-leaf-loses-half-of-its-put-with-its-upstream.md) has another fix.

## The test

It has no test in Go.
`lab/bugs/testdata/leaf-hands-in-a-revoked-depots-edits-under-its-own-name` stages it on real nodes.
