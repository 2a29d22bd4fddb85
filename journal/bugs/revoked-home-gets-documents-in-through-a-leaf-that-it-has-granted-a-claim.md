# A stolen depot that was shut out can still get documents in through a leaf, if that leaf writes to its keys

**Status:** open

**Rank:** 3, security

**Exposed:** A stolen home must be kept from hearing of its revocation and still feed a leaf, and a client of that leaf must write in its zone, or to an older document that the stolen depot has just changed.

**Found by:** the developer of [the fix for edits and for others' grants](revoked-depots-documents-get-in-through-a-leaf-that-edits-one.md), of which this is what is left. The kind and rank are model-labelled.

## The cause

The leaf has told its client that the grant is final, and may have the only copy. It cannot pick that out of a run, so it hands back all (`needOf`, `internal/replica/bans.go`).
So it does if the leaf has written to an older document after that depot did, since a put may have left those values out. Before format 11, [an earlier put](revoked-depot-gets-all-its-writes-in-through-a-leaf-by-writing-a-field-twice.md) may be enough.
By the code, so it does for a write of its own lane that only that depot had.

## What was tried

To drop them [lost the grant](../390-a-leaf-and-a-revocation.md). Listing the rest needs a verdict in the fold, as for [a cut-off depot](cut-off-depot-passes-on-a-revoked-depots-writes.md).

Dropping was tried again with the fixes that have come since, by having `needOf` pass over acknowledged grants if their home is revoked. That passes the reproduction. But on real nodes, a claim that the leaf had answered as final, with two copies, was then granted to a rival after the take-over, and nothing was listed. The unchanged build answers that rival 412. Each was run once, and the change was thrown away.

These were weighed too, and not built:

| Idea | Against it |
|---|---|
| Hand back only the changes up to the grant | The leaf holds their net effect, and a later change may have replaced an earlier one. Depots would get other rows under the same numbers than the renewed home has. What the thief wrote before the grant would still get in |
| Drop them, and list the grant as `recovered` | A take-over would then grant the same key again, though the leaf was counted as a copy. That is a wrong answer in place of a forgery |
| Hand them back with deletes that have the thief's new documents listed | It would pass the reproduction, and let in every edit and delete of an older document |

The verdict in the fold has since been [tried, and failed](cut-off-depot-passes-on-a-revoked-depots-writes.md#what-was-tried), for the reason of the first row: a run cannot be cut at a revocation. Nothing else was built for this case.

## The test

`lab/bugs/testdata/revoked-home-gets-documents-in-through-a-leaf-that-it-has-granted-a-claim`, on real nodes, is expected to fail.
