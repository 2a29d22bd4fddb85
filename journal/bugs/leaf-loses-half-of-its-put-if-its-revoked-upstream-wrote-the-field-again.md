# A full leaf loses half of its put, if its upstream wrote that field again, or deleted the document, before it was revoked

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a revoked upstream whose last changes only the leaf has.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: B1, D2. The upstream set crane 7, the leaf put {"step": 1, "crane": 7}, and the upstream set crane 8. Every node ended with {"step": 1}, and nothing was listed.

## The cause

6270c029 is incomplete. It looks for an entry of the revoked depot's that is no later than the put, and a later one had taken its slot.

## The fix

A full leaf's put that finds another writer's news leaves a Touch too. The leaf hands back a revoked depot's changes if its Touch names one of them. [Before format 11](revoked-depot-gets-all-its-writes-in-through-a-leaf-by-writing-a-field-twice.md) it does if they edit that document, unless the first of them is provably later (`internal/replica/leftout.go`).
By the code, a put is still not seen if an epoch folds it before the leaf has judged those changes.

## The cost

One Touch for each such put at a full leaf, however many writers there are. It also [lets a revoked depot's changes in](revoked-home-gets-documents-in-through-a-leaf-that-it-has-granted-a-claim.md) somewhat more often.

## The test

`TestALeafsPutOutlivesAChangeThatItsRevokedUpstreamReplaced` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/leaf-loses-half-of-its-put-if-its-revoked-upstream-wrote-the-field-again` stages it on real nodes.
