# A clock that is a few seconds wrong shortens a `ttl` by as much, with no alarm

**Status:** open

**Rank:** 3, lost data

**Exposed:** It takes a clock that is off by up to 6 s, or up to 30 s at a depot that has had only one neighbour since it started, or most of whose neighbours are off together. A document may go, or a hold be taken over, that much before its deadline. Use a `ttl` that is well above your clocks' error.

**Found by:** the developer of [the fix for larger errors](bug-clock-under-30-s-slow-loses-a-ttl-write.md).

## How it showed

A depot whose clock was 5 s slow took a write with `ttl=4s`. A second later its neighbour did not show it.

## The cause

A reading of a neighbour's clock may be wrong by half of a round trip, which is up to 2.5 s, and 3 s of noise are ignored. Of two clocks alone, nothing says which is wrong.

## The fix

The tolerance has come down from 30 s to 6, which is as far as those readings allow. On a quick link they could be better, so what is left to try is a tolerance that follows the round trip. The fold could also spare a document for some seconds past its deadline. That would keep the data, but would not keep the hold.

## What it cost

Nothing so far.

## The test

The reproduction is `lab/bugs/testdata/small-clock-error-shortens-a-ttl`, which is expected to fail.
