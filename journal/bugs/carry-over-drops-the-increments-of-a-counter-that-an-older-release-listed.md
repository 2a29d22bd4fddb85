# Carry-over neither adds nor lists the forked side's increments of a lapsed counter, if f4a07a2b put it on the list

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a fork on f4a07a2b, and a counter that both sides had, and that an epoch of the forked side has taken as lapsed.

**Found by:** a model mending [a bug of the same kind](carry-over-drops-the-increments-of-a-lapsed-counter.md). The kind and rank are model-labelled.

## How it showed

A total was 10 before the fork. The forked side added 100, and listed 110 as lapsed. After this release's carry-over, the kept side neither showed nor listed it.

## The cause

`readHeld` (`internal/cli/fork/held.go`) goes by a value's change unless it is marked as having other writers' increments. f4a07a2b makes no such mark.

## The fix

Until the forked side is on format 10, each of its lapsed values with a number is listed unless the kept side has the same, settled or not. So some are listed that have no increments.
That release's lists cannot tell apart two counters that both sides raised equally, and the changelog says so.

## The test

`lab/bugs/testdata/carry-over-drops-the-increments-of-a-counter-that-an-older-release-listed` stages it on real nodes.
