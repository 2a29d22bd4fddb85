# A zone's late increment is listed as the old home's total, so its retry erases the successor's increments

**Status:** open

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

## The test

`lab/bugs/testdata/retry-of-a-late-increment-erases-the-successors-increments` stages it on real nodes.
