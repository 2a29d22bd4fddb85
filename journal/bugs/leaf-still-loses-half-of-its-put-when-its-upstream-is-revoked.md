# A full leaf still loses half of its put when its upstream is revoked, if it has also edited a document that only that upstream had created

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a revoked upstream whose last changes only the leaf has, and two writes at the leaf.
Promise: B1, D2, B7.
Expected: the ship's put {"step": 1, "crane": 7} shows whole. Got: {"step": 1} at every node, and the crane is in no list.

With --control the ship leaves the other document alone.

## The cause

044ae550 is incomplete beside 7db5fb5a, which caused this. The leaf first asks for an epoch to list its other edit (bans.go, judgeStrays). That folds the put too,
so Store.Without, which looks only at writes beyond the epoch, restates nothing before the drop.

## The fix

The leaf hands back a revoked depot's changes if, by their timestamps, it has written to an older document after one of them did. To lose nothing comes first, though that [lets the rest in too](revoked-home-gets-documents-in-through-a-leaf-that-it-has-granted-a-claim.md).

## The test

`TestALeafsPutOutlivesTheChangesThatItLeftAlone` in `lab/leafsim`.
`lab/bugs/testdata/leaf-still-loses-half-of-its-put-when-its-upstream-is-revoked` stages it on real nodes.
