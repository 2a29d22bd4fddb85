# A depot with a right clock followed two slow ones of four, and lost a write with a short `ttl`

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took two clocks that were slow by 6 to 30 s. No release had it.

**Found by:** a tester of the fixes to clocks, on real nodes.

## How it showed

Two of five depots were 20 s slow. While a right one restarted, another took a write for 19 s, with a deadline that had passed already.

## The cause

It came from [the fix for small errors](clock-under-30-s-slow-loses-a-ttl-write.md), which followed most of the neighbours and gave the node's own clock no vote.

## The fix

For an error under 30 s, the node's own clock counts too. A depot whose neighbours outnumber it even so [still follows them](small-clock-error-shortens-a-ttl.md).

## What it cost

A clock that is off by under 30 s is not corrected while half of the clocks around it are off too.

## The test

`TestTwoClocksThatAreSomeSecondsSlowDoNotMoveTwoRightOnes` in `internal/replica`.
