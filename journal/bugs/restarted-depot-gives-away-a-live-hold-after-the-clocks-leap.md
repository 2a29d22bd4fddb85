# A depot that restarts as most clocks are put forward reads an absent depot's live hold as absent, and gives it to another

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took clocks that were put forward while a hold's depot was away, and a restart with no reboot just then.

**Found by:** a model testing clocks on real nodes. The kind and rank are model-labelled.

## How it showed

Its three neighbours showed the hold. It answered 404 with no alarm, and granted a claim that then stood everywhere.

## The cause

After a restart it had known no neighbour for long enough to tell the leap from a pause, so it noted none. And it took over its neighbours' [grace](../450-a-grace-for-time-in-doubt.md) only after a reboot, and only for leaps from before it first heard the time.

## The fix

A node takes over its neighbours' grace for a minute after any start, and after any leap that had no witness. That covers every leap which its own time has passed.

## What it cost

No write does more work. If its own clock is the one that makes the majority, it leaps first, and lacks the grace until a neighbour has followed and told it: a round trip and up to two seconds.
To give itself a grace meanwhile would show expired holds at every machine that had been paused.

## The test

`TestADepotThatRestartsAsTheClocksLeapSparesAHold` in `internal/replica` fails without the fix. `lab/bugs/testdata/restarted-depot-gives-away-a-live-hold-after-the-clocks-leap` plays it on real nodes.
