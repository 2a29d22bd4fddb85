# A home whose clock stood still deletes its live holds when its link returns, and grants their keys again

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a home that grants holds while it is cut off, after a power cut in which its clock stood still. Each hold with less left than the clock's error ends, and both grants are final.

**Found by:** a model testing clocks on real nodes. The kind and rank are model-labelled.

## How it showed

Promises: H1, H9, T10, T15. A home with `--never-put-back` booted a day slow, and granted a hold of an hour. A second after its link returned, the hold read as absent and another ship's claim got 200. The first value was listed as lapsed. `f4a07a2b` does the same.

## The cause

A zone's deadline is the plain member `@home/until`, with no mark that it is unsure. The job that puts deadlines off walks only `View.Expiries`, so it never sees that. `Homes.tendDeadlines` then compares it with the corrected time.
By reading, any leap ahead of a home's time does the same.

## What was tried

In [a patch](../patches/home-whose-clock-stood-still-grants-its-live-holds-again-when-its-link-returns.patch), the home asks the clock's record how slow it was at the change that set each deadline, and renews the grant for what is left. That passes the reproduction, also for 20,000 holds across a kill.
It is not applied, since a model testing it on real nodes found that it causes three bugs:

- A clock that is set ahead by mistake, and back again, leaves every hold too long by the whole error, for good.
- A deadline that `EXPIREAT` named is moved too.
- A hold that lapses is listed, and restored, with only the time that it had left.

It also leaves the bug for a clock that is under 30 s slow, and for a zone that is moved before the renewals: as few as 65 of 20,000 holds survived that. And each renewal changes the version that the holder has.

## What is left to try

A grant would have to say whether its deadline is absolute, a leap back would have to undo a renewal, and a move would have to wait for them.

## The test

`lab/bugs/testdata/home-whose-clock-stood-still-grants-its-live-holds-again-when-its-link-returns`, on real nodes, is expected to fail.
