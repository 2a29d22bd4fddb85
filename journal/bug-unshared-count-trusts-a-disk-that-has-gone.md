# `tideline_changes_unshared` and a plain status leave out a write whose only other copy has been lost

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a write that has reached only depots which then lose their disks. Give up a disk only after `tideline status --wait`, which asks afresh.

## How it showed

Of three depots, one was cut off. A write reached the second, which then came back with an empty disk, out of reach. Five minutes later the writer had the only copy, and counted nothing as unshared. It was the same if an epoch held the write.

## The cause

A change stays shared once a neighbour has reported it, and so does all that is in an epoch with more than one voter. A neighbour also reports a change up to a second before it syncs it.

## The fix

`status --wait` [now asks afresh](bug-handover-counts-a-disk-that-has-gone.md). The count itself has not been changed. No count can be right in the seconds after another disk dies.
What is left to try is to count as shared only what a present neighbour reports, which would bound the error to those seconds. A depot that is cut off would then count all that it has ever written, so the alert on this metric, and the alarm about writes that do not leave, would need a count of their own.

## What it cost

Nothing yet.

## The test

The reproduction is `lab/bugs/testdata/unshared-count-trusts-a-disk-that-has-gone`, which is simulated.
