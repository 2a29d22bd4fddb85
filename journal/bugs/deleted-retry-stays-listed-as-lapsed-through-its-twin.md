# A booking that was deleted in time stays listed as lapsed, if two depots had retried it

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** Two depots that are apart must retry one entry, and an epoch must expire one's document before it has the other's delete.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

The booking stayed on the lapsed list, and a retry by filter brought it back.

## The cause

A late delete retracted only what had lapsed of the very document that it ended.

## The fix

It also retracts each retry that had made a document, if all of that one's values have lapsed and the delete took their twins. It costs one retraction for each.
A retry with increments, or one whose depot wrote more to its document, stays listed, since the delete may not have seen it all.

## The test

`TestALateDeleteOfOneRetryRetractsItsTwinThatHasLapsed`, in `internal/crdt`.
`lab/bugs/testdata/deleted-retry-stays-listed-as-lapsed-through-its-twin` stages it on real nodes.
