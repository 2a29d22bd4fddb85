# If a depot on 450e2491 removes a zone's counter and counts afresh, the removal is in no list, and the retry adds to the old total

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to late grants and lists on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: writes to a zone at a depot that has yet to be upgraded.
Promise: H14, D2; docs/formats/rules-swarm.md: "a removal of fields is listed as recovered".

A tally of 10 is removed, and 3 are counted. Expected: 3 after the retries. Got: 13.
It is the same with a delete of the document, and for a late grant if an epoch folds it before the home hears of it.

With --control the tally is set to 0, not removed.

## The cause

b66b617f is incomplete. removedFrom (internal/replica/home/foreign.go) sees only the fields that the copy lacks, and
State.Removals, which lists such a counter from zero, is used only on an old term's key. f4a07a2b ends on 3, and the build just before b66b617f already on 13.

## The fix

A field of the copy that has only increments, and differs from the grant's, is listed as removed too. The removal and the increments are two entries, and the removal must be retried first.

## The test

`TestAnOldReleasesRemovalIsListedThoughItCountedAfresh` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/older-depots-reset-of-a-zones-counter-is-in-no-list` stages it on real nodes.
