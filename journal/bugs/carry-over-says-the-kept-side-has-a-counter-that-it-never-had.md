# `carry-over` holds back a counter that only the forked side had, and says that the kept side has its increments too

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** No release had it.

**Found by:** a model following the runbooks on real nodes. The kind and rank are model-labelled.

## How it showed

The forked side made a counter, let it lapse, and retried it. It was listed with a reason that invited the operator to drop it.

## The cause

[An earlier fix](carry-over-doubles-a-lapsed-counter-that-both-sides-retried.md) took every retried lapsed value for a shared one.

## The fix

Such a retry can count twice only if the kept side has a lapsed value of that key, settled or not, or increments of that field. Otherwise it is carried over. That costs nothing.

## The test

`TestALapsedCounterThatOnlyTheForkedSideHadIsCarriedOver`, in `internal/cli`.
`lab/bugs/testdata/carry-over-says-the-kept-side-has-a-counter-that-it-never-had` stages it on real nodes.
