# A zone's late grant that removes a field is in no list if the old home also set a value in that document

**Status:** fixed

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

## The fix

The home lists a late grant from the old term's own key, where the increments and removals are. If it did more than set values, the home lists it whole, as `recovered`, and discards the copy's entry (`internal/replica/home/relist.go`).
A write that meets the copy first does the same, and does not wait for the survey.
An older release's removal is now listed beside its values too.

A first version listed removals that were not late: a term's intake left out keys that had been deleted. `TestEveryScanIsAStateThatTheHomeHad` found that.
If an epoch folds a late removal before the home hears of it, only the copy tells of it. It is then listed unless the successor has set that field, which the removal had not seen.
The cost is two more reads for each key of an earlier term, once. It was not measured.

## The test

`TestALateGrantIsListedAsItWasAskedFor` and `TestLateGrantsThatComeOneByOneAreEachListedOnce` in `lab/zonesim` fail without the fix.
`TestAnOldReleasesWriteIsQuarantined` and `TestALateGrantOfARemovedHomeIsQuarantined` expected a put without its removals, and now require them.
`lab/bugs/testdata/late-removal-of-a-field-is-in-no-list` stages it on real nodes.
