# A clock that was fast by under 30 s took a live, final hold, with no alarm

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It took one depot whose clock had drifted by some seconds, and a claim in the last seconds of another's hold.

**Found by:** a tester of the core, on real nodes.

## How it showed

One of three depots was 28 s fast. It was granted a key 3 s into another's final hold of 30 s, and the next epoch made that final too.

## The cause

Within 30 s of its neighbours' time, a node went by its own clock and counted that as checked.

## The fix

It is [the fix for a slow one](clock-under-30-s-slow-loses-a-ttl-write.md).

## What it cost

Nothing more.

## The test

`TestAClockThatIsSomeSecondsWrongShortensNoHold` in `internal/replica`.
