# A clock that is a few seconds wrong shortens a `ttl` by as much, with no alarm

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a clock that is off by up to a second and a round trip, or up to 30 s at a depot that has had only one neighbour since it started, or where half or more of the clocks around it, counting its own, are off together. A document may go, or a hold be taken over, that much before its deadline. Use a `ttl` that is well above your clocks' error.

**Found by:** the developer of [the fix for larger errors](clock-under-30-s-slow-loses-a-ttl-write.md).

## How it showed

A depot whose clock was 5 s slow took a write with `ttl=4s`. A second later its neighbour did not show it.

Of four depots on real nodes, two were 20 s slow. A hold for 19 s that one of those took was absent at a right one at once, which granted the key again.

## The cause

A reading of a neighbour's clock may be wrong by half of a round trip, which is up to 2.5 s, and 3 s of noise are ignored. Of two clocks alone, nothing says which is wrong.

## What was tried

The tolerance has come down from 30 s to 6, which is as far as the readings of a slow link allow.

It was then made to follow the link, as one second plus the round trip. On quick links that corrected a clock that was 5 s slow, and the reproduction passed. But the same fault showed with a clock 0.9 s slow, and with one 5 s slow in a swarm of two.
It also made a new one: a right depot beside two that were 3 s slow followed them, so its own deadlines came 3 s early, where they are now right. So it was not kept.

A second look overturned that. A `ttl` needs the depots to agree, and not to be right: one that follows two slow ones has holds that last exactly as long as theirs. So the tolerance now does follow the link ([journal 156](../156-one-owner-for-the-time.md)), and `TestAClockThatIsAFewSecondsWrongShortensNoTimeToLive` has the first case above.

## What has no fix

A node sees only when messages leave and arrive. A neighbour's clock that is ahead by some amount looks exactly like a link that is slower by as much in one direction, and quicker in the other. So no node can know the difference to better than half of a round trip. Of two clocks that differ, or of two against two, each side is as likely to be the wrong one. To follow the later side in a tie would let two fast clocks end the right ones' live holds.

To add the uncertainty to every deadline would keep the document for long enough, but it would then show after its `ttl`, which breaks the other half of the promise. To spare it only in the fold would keep bytes that nobody can read, for a few seconds.

Any tolerance leaves the errors below it, and a smaller one lets more wrong neighbours mislead a right clock. Run a time service at each depot.

## The two histories

A and C have a round trip of one second. C takes a hold for 4 s, and stamps it by its own clock.

1. The clocks agree. Frames take 0.9 s from C to A, and 0.1 s back.
2. C's clock is 0.8 s slow. Frames take 0.1 s from C to A, and 0.9 s back.

Every frame carries the same times, and arrives at the same reading of its receiver's clock. But the hold's real end is 0.8 s later, by A's clock, in the second.

A larger error between two depots alone can be measured, but not placed. To follow the other would let one wrong clock mislead a right one, so each keeps its own. The reproduction has that case.

## The fix

The two histories cover only an error below a round trip, which is [a limit of its own](clock-error-below-a-round-trip-shortens-a-ttl.md). So [a review](../181-a-review-of-changed-checks.md) reopened the rest.
The sides of a tie now both go by the earlier time, and each moves its deadlines with any leap of over 2 s ([journal 266](../266-a-ttl-keeps-its-length.md)).

## The test

`TestASmallClockErrorShortensNoTimeToLive` and `TestAHoldLastsAsLongAsItWasAskedToWhenClocksAreSet` in `internal/replica`.
