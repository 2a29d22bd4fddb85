# `carry-over` drops the forked side's increment of a lapsed counter, if the kept side added as much

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took a fork, equal sums, and a deadline that passed before the carry-over.

**Found by:** a model following the runbooks on real nodes. The kind and rank are model-labelled.

## How it showed

A total was 10, and each side added 1. The kept side was left with its own 11, and nothing was listed.

## The cause

[An earlier fix](carry-over-drops-the-increments-of-a-lapsed-counter.md) took an equal key, change and number for the same increments.

## The fix

A lapsed value that has other writers' increments carries the time of the fold that took it. It is shared only if the kept side has it from that same fold. So one that lapsed after the sides parted is listed even if the forked side added nothing. That costs 8 bytes for each such value, before compression.

## The test

`TestEqualIncrementsOfALapsedCounterAreListed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-drops-a-lapsed-counter-that-both-sides-raised-equally` stages it on real nodes.
