# After most clocks are put forward, a leaf reads an absent depot's live hold as absent, and gives it to another

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took clocks that were put forward while a hold's depot was away.

**Found by:** a model testing clocks on real nodes. The kind and rank are model-labelled.

## How it showed

A hold of 20 minutes was a minute old. The depots showed it, and a leaf answered 404 and granted a claim on it, which then stood everywhere.

## The cause

The [grace](../450-a-grace-for-time-in-doubt.md) travelled only in heartbeats, which a leaf does not hear. Nor has a leaf any witness by which to tell a leap from a pause.

## The fix

From protocol 11 an upstream's pulse has its leaps, and a new one is news. A leaf takes them over [as a restarted depot does](restarted-depot-gives-away-a-live-hold-after-the-clocks-leap.md).

## What it cost

About 12 bytes in each pulse for each leap, while a grace lasts, and none otherwise.

## The test

`TestALeafSparesAHoldAfterTheClocksLeap` in `lab/leafsim` fails without the fix. `lab/bugs/testdata/leaf-gives-away-a-live-hold-after-the-clocks-leap` plays it on real nodes.
