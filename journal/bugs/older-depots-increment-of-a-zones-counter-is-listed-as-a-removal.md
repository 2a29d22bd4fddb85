# An older depot's increment of a counter from before its zone was opened is listed as a removal that nobody made, and as the whole total

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a counter under @home/ from before the zone is opened, and an increment at a depot still on 450e2491.
Promise: H14, D3, D4.
Expected: a tally of 10 gets 3 at the old depot, and later 5 at the home. One entry, of +3, and 18 after its retry.
Got: {"n": null} as recovered, and +13. Their retries leave 13, so the home's 5 are erased. That of the increment alone would leave 28.

With --control the counter is first put as 10.

## The cause

9a939c2c adds the removal: removedFrom (home/foreign.go) takes any field of the copy that has only increments for one that has begun afresh,
but an adopted copy never had a value. The +13 is older: the build before 76e7615a lists that alone, and ends on 28.

## The fix

A zone's first opening makes the copy of each document with a counter afresh, with plain totals, before it answers. That is one more write for each. It does not help a zone that f4a07a2b opened, until that key's next grant, nor one whose home dies just then.

## The test

`TestOnlyTheForeignIncrementOfACounterFromBeforeItsZoneIsListed` in `lab/zonesim`.
`lab/bugs/testdata/older-depots-increment-of-a-zones-counter-is-listed-as-a-removal` stages it on real nodes.
