# Two depots with slow clocks become sure of the time on meeting a third that contradicts them

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes two depots that lose their power together and stay linked, and that regain a majority before most of their neighbours have right clocks.

## How it showed

A review of [the fix for a clock that stood still](clock-that-stood-still-shortens-a-ttl.md) split two slow depots and one right one from a swarm of five. The slow ones called their time sure. So they forgot which deadlines to postpone, and did not mark new ones.

## The cause

Any majority in touch counted as bearing out the clock, whatever its clocks said.

## The fix

The neighbours that are not ahead must be most of the voters. Or else at most a quarter may be ahead, and one of the rest must say the same of its own neighbours. That second step is for a depot which hears of the majority only through its slow partner. A node that is outvoted takes their time, as before.

A second review found that [such a node was sure of that time](outvoted-depot-is-sure-of-a-slow-time.md), and that [depots with no vote were counted as voters](slow-depots-without-a-vote-pass-for-a-majority.md). Both are fixed.

That still believed neighbours that were all as slow, so [a later fix](slow-depots-that-meet-no-right-clock-believe-each-other.md) has replaced the second step.

## What it cost

A flag in the heartbeat. A depot with few neighbours, of which one has a fast clock, stays unsure until that is mended. Its expired documents then stay in the snapshot for longer.

## The test

`TestSlowDepotsAreNotBorneOutByADepotThatContradictsThem` and `TestASlowDepotIsNotBorneOutByOneThatIsContradicted` in `internal/replica`.
