# During an upgrade, a depot cannot list the superseded values of one that runs the other release

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** An operator who lists, retries or discards another depot's superseded values while both 450e2491 and a later release are running. The request gets 503. Nothing is lost: ask that depot itself, or one of its release.

**Found by:** the check against the promises (`upgrade`, seed 1080106), as P17 and P42.

## How it showed

Three depots of five had been upgraded. One of those was asked for the list of a depot that had not, and which was in touch. It answered "that depot has yet to be upgraded, so ask it, or another of its release". The promise is that any node finds them.

## The cause

The lists were [rewritten as segments](../135-segments-for-values-kept-aside.md), with requests of their own. The new release neither sent nor served the old ones.

## The fix

It now does both, in `daemon/oldlist`. [Journal 179](../179-lists-while-two-releases-run.md) has the options, and what is left.

## The test

`TestListsAreWholeAtEveryDepotThroughAnUpgrade` in `e2e`.
