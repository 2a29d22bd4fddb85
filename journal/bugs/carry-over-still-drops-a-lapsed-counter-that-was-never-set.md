# `carry-over` drops the forked side's increments of a lapsed document, if any counter in it was made by increments alone

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It took a fork, and a deadline that passed before the carry-over.

**Found by:** a model following the runbooks on real nodes. The kind and rank are model-labelled.

## How it showed

A day's total was 10 at the fork, and lapsed at 110 on the forked side. No step was printed, and the kept side had only 10.

## The cause

`lists.InCopy` knew a lapsed value by its empty field, but one with such a counter has its change there.

## The fix

`lapsed.IsValue` says which values are lapsed, beside the function that makes them. It costs nothing.

## The test

`TestEqualIncrementsOfALapsedCounterAreListed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-still-drops-a-lapsed-counter-that-was-never-set` stages it on real nodes.
