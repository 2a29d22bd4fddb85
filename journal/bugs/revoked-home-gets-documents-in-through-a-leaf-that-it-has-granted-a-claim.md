# A revoked home gets documents into the swarm through a leaf, if it has granted a write for that leaf's client

**Status:** open

**Rank:** 3, security

**Exposed:** A stolen home must be kept from hearing of its revocation and still feed a leaf, and a client of that leaf must write in its zone.

**Found by:** the developer of [the fix for edits and for others' grants](revoked-depots-documents-get-in-through-a-leaf-that-edits-one.md), of which this is what is left. The kind and rank are model-labelled.

## The cause

The leaf has told its client that the grant is final, and may have the only copy. It cannot pick that out of a run, so it hands back all (`needOf`, `internal/replica/bans.go`).
So it does if the leaf has written to an older document after that depot did, since a put may have left those values out.
By the code, so it does for a write of its own lane that only that depot had, and for any grant or edit if its new upstream runs an older build.

## What was tried

To drop them [lost the grant](../390-a-leaf-and-a-revocation.md). Listing the rest needs a verdict in the fold, as for [a cut-off depot](cut-off-depot-passes-on-a-revoked-depots-writes.md).

## The test

`lab/bugs/testdata/revoked-home-gets-documents-in-through-a-leaf-that-it-has-granted-a-claim`, on real nodes, is expected to fail.
