# A zone's late grant that took a deadline away is listed without "never", so the confirmed booking still expires after its retry

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes of the merge and of take-overs on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over, a late grant and its retry.
Promise: Q9; docs/formats/rules-api.md#retrying-an-entry: "If the write took a deadline away, the ttl is never, and a retry takes the deadline away too."

A crane is held for ten minutes. The old home confirms it with ?ttl=never, while its zone is taken over. The operator retries the late grant.
Expected: the entry has "ttl": "never", and the booking lasts. Got: no ttl, and the booking keeps the hold's deadline.

With --control the hold is confirmed before the cut.

## The cause

the fix of retried-hold-in-a-zone-never-expires (9a97ed43) is incomplete. Homes.listingLate (internal/replica/home/late.go)
notes only zone.ReadGrant(...).TTL, which is zero for a removal of the deadline.

## The fix

A home takes a deadline away by writing `[0, -1]` in its place, which every release reads as none. A value is held back if it proves late, even through an epoch, and a removal is not.
The removal that f4a07a2b writes is listed as `never` too, if the home hears of it before an epoch folds it. A document that has had a deadline keeps 21 bytes.

## The test

`TestALateGrantIsListedAsItWasAskedFor` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/late-confirmation-of-a-hold-still-expires-after-its-retry` stages it on real nodes.
