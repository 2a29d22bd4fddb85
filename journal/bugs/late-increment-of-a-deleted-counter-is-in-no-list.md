# A zone's late increment of a key that the old home had just deleted is in no list, if an epoch folds both before the new home has surveyed them

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to late grants and lists on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over, a late delete and increment, and an epoch before the home hears of them.
Promise: B1, D2, N1, H14.

The old home clears a tally of 10 by deleting it, and counts 3. The successor is cut off for one epoch while these arrive.
Expected: the 3 shows or is listed. Got: the tally reads 10, and its only entry is {"clerk": null}.

With --control there is no epoch.

## The cause

new with b66b617f: the build before it, and f4a07a2b, list {"n": 3}. By reading, the epoch sums the increment under writer 0, which lateness
(internal/replica/home/late.go) never finds late. addForgotten adds a removal, so listingLate (relist.go) lists that alone and discards the copy's entry.

## The fix

A sum is late if its document's creation is, or any change that it names, and is listed as increments. The home also lists whatever value of the copy's it is about to discard, unless the grant speaks of that field.

## The test

`TestLateIncrementsAreListedThoughAnEpochHasSummedThem` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/late-increment-of-a-deleted-counter-is-in-no-list` stages it on real nodes.
