# `carry-over` drops a depot's increment that equals its leaf's, once an epoch has summed it

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a fork, and `carry-over` from two copies of the forked side, such as a depot and its leaf.

**Found by:** a model testing the fixes to `carry-over` on real nodes. The kind and rank are model-labelled.

## How it showed

After a run from the leaf and then one from the depot, 34 + 1 + 1 read 35, and nothing was listed.

## The cause

[The fix for equal increments](carry-over-drops-a-leafs-increment-that-equals-its-depots.md) went by the later copy's increments, and a sum has no name.

## The fix

A mark also names its own increments. A copy that lacks one of those is in another state, whatever its sum. That adds one number for each writer to the mark.

## The test

`TestASumThatEqualsAnEarlierCopysIncrementIsListed`, in `internal/cli`.
`lab/bugs/testdata/carry-over-drops-a-compacted-increment-that-equals-a-leafs` stages it on real nodes.
