# A clock that was slow by under 30 s lost a write with a short `ttl`, with no alarm

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took one depot whose clock had drifted by some seconds, and a `ttl` of that order.

**Found by:** a tester of the core, on real nodes.

## How it showed

Three depots were in touch, and one clock was 28 s slow. It took a write with `ttl=25s`. No other depot ever showed it, and the next epoch took it, unlisted, 0.4 s after the write.

## The cause

A node went by its own clock unless that was over 30 s from its neighbours'. The epoch went by the median.

## The fix

A node goes by its neighbours' time once it is 6 s off, if most clocks, [counting its own](right-depot-follows-a-slow-minority-and-loses-a-ttl-write.md), are against it. That is more than its reading can be wrong by, so a right clock among right ones is never overruled. It keeps that time as its neighbours go, unless its own clock then moves.
One neighbour is not followed so closely, since it may itself be 30 s off. [Smaller errors](small-clock-error-shortens-a-ttl.md) remain.

## What it cost

A right depot whose neighbours are mostly slow by 6 to 30 s now follows them, so its deadlines are [as early as theirs](slow-majority-shortens-a-ttl.md). The alarm still comes only at 30 s.

## The test

`TestAClockThatIsSomeSecondsWrongShortensNoHold` and `TestOneNeighbourThatIsSomeSecondsWrongIsNotFollowed` in `internal/replica`.
