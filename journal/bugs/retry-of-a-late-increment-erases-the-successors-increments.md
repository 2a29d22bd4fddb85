# A zone's late increment is listed as the old home's total, so its retry erases the successor's increments

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes of the merge and of take-overs on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over, a late grant and its retry.
Promise: Q3, an entry has the values held back; docs/formats/rules-swarm.md: "A retry goes through the home, as a patch, an increment or a delete".

A stock is 10. The old home grants -1, and the successor -5. The operator retries the late grant.
Expected: an entry with the increment -1, and then a stock of 4. Got: an entry that sets 9, and a stock of 9. The -5 is in no list.

With --control the late grant patches another field, and the successor takes all 6.

## The cause

the fixes of late-grants-vanish-... and retried-increment-in-a-zone-sets-the-field (9a97ed43) are incomplete. The entry is made from
the copy, where edit.copy wrote the total. Homes.listingLate (internal/replica/home/late.go) has the real increment, and discards it.

## The fix

The home lists a late grant from the old term's own key, where the increments and removals are. If it did more than set values, the home lists it whole, as `recovered`, and discards the copy's entry (`internal/replica/home/relist.go`).
A write that meets the copy first does the same, and does not wait for the survey.
Such an entry is under the home's name, and not the old home's.

## The test

`TestALateGrantIsListedAsItWasAskedFor` and `TestLateGrantsThatComeOneByOneAreEachListedOnce` in `lab/zonesim` fail without the fix.
`TestALateGrantIsListedWholeThoughTheSuccessorGrantedTheSame` and `TestALateGrantOfARemovedHomeIsQuarantined` expected the total, and now require the increment.
`lab/bugs/testdata/retry-of-a-late-increment-erases-the-successors-increments` stages it on real nodes.
