# Carry-over doubles a counter that lapsed before the fork, if each side has retried it

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes of kept values and of the repair tools on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a fork, and a retry of one lapsed value on each side.
Promise: BK8, it adds increments once; D3; rules-api.md, a retry of a lapsed value "takes effect once even if two depots make it".

Expected: 7, with the forked side's counter listed, as for retried quarantined increments. Got: 14.

With --control the kept side retries only after the carry-over.

## The cause

34c623de and d067c381 are incomplete; f4a07a2b does the same. By reading, fork.clocks.repeats asks whether the kept side's clock has
the retried increments, and those of a lapsed value are a stand-in's, which is in no clock.

## The fix

Retried increments are added only if the forked side's clock has them and the kept side's does not. All others are listed.
So a lapsed counter that only the forked side has retried is listed too, as a quarantined one is, since the kept side may yet retry it.

## The test

`TestALapsedCounterThatBothSidesRetryCountsOnce`, in `internal/cli`.
`lab/bugs/testdata/carry-over-doubles-a-lapsed-counter-that-both-sides-retried` stages it on real nodes.
