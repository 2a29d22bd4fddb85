# The retry of a zone's late increment of a new key still erases the successor's increments, if an epoch folded it before the new home saw it

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to late grants and lists on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over, a counter that both homes began, and an epoch before the home hears of the late grant.
Promise: N1, H14.

The old home counts 3 and the successor 100. Expected: 103 after the retry. Got: 3, since it is listed as a set.

With --control there is no epoch.

## The cause

b66b617f is incomplete. By reading, the epoch sums the increment under writer 0, which lateness (internal/replica/home/late.go)
never finds late. So lateGrants.onlySet holds, and the copy's entry stands, with the total as a value.

## The fix

A sum is late if its document's creation is, or any change that it names, and is listed as increments. The home also lists whatever value of the copy's it is about to discard, unless the grant speaks of that field.

## The test

`TestLateIncrementsAreListedThoughAnEpochHasSummedThem` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/retry-of-a-late-increment-still-erases-others-after-an-epoch` stages it on real nodes.
