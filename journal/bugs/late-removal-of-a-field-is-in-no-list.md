# A zone's late grant that removes a field is in no list if the old home also set a value in that document

**Status:** open

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes of the merge and of take-overs on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over and a late grant.
Promise: H14, D2; docs/formats/rules-swarm.md#writes-that-did-not-come-from-the-home: "a removal of fields is listed as recovered".

The old home grants a release, {"holder": null}, and then a note, while its zone is taken over.
Expected: the quarantine has both. Got: it has only the note. The crane is still held, also after a retry.
A late removal is also unlisted if the successor has set that field.

With --control there is no note.

## The cause

9a97ed43, "list every late grant", is incomplete. The copy's entry leaves removals out, listingRemovals (internal/replica/home/foreign.go)
gives up if there is any foreign value, and Homes.listingLate (late.go) sees only what Quarantine() holds back.

## The test

`lab/bugs/testdata/late-removal-of-a-field-is-in-no-list` stages it on real nodes.
