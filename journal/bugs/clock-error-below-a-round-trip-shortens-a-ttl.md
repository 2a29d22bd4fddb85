# A clock that is about a second wrong shortens a `ttl` by as much

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a clock that is off by under half a round trip plus 100 ms, or that is set by under 2 s, or by under a minute across a reboot with nobody to ask. A document may read as absent that much before its deadline. Use a `ttl` that is well above that.

## The two histories

A and C have a round trip of 1.2 s. C takes a hold for 4 s, and stamps it by its own clock.

1. The clocks agree. Frames take 1 s from C to A, and 0.2 s back.
2. C's clock is 0.4 s slow. Frames take 0.6 s each way.

Every frame carries the same times, and arrives at the same reading of its receiver's clock. But the hold's real end is 0.4 s later, by A's clock, in the second.

## What has been mended

An error that the neighbours' readings prove is now [trimmed off](../450-a-grace-for-time-in-doubt.md), if it is 100 ms more than their delay could explain. Without that margin, right clocks were moved in 3 of 60 simulated histories. [Larger errors](small-clock-error-shortens-a-ttl.md) were corrected already.
And a claim that takes the place of another depot's expired hold is answered only once the hold has ended by every neighbour's clock, whatever their readings may hide. So in the second history only a read is early.
The tests are `TestAClockThatIsOffByUnderARoundTripShortensNoHold` and `TestNoClaimIsAnsweredWithinTheUncertaintyOfADeadline`, in `internal/replica`.

## What failed

To trim by readings that prove nothing passed the reproduction, but moved right clocks too. In 2 of 6 simulated histories a depot's time went back by 0.15 s or more, though no clock was wrong.
To have every view go by the time less its uncertainty passed the reproduction too. But right clocks have the same uncertainty, so each `ttl` grows by 0.6 to 2 s on a satellite link.
In 2 of 7 simulated histories a depot's answers then differed from the reference's, and it was taken out.

Next to try: have a get wait, as a claim does, before it calls absent a document whose deadline is that recent. Scans and feeds would still be early.

## The test

`lab/bugs/testdata/clock-error-below-a-round-trip-shortens-a-ttl` is the second history, and is expected to fail. It now lets the slow link settle before it sets the clock, since it passed by luck otherwise.
