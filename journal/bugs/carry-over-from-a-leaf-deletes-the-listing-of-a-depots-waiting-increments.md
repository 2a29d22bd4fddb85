# `carry-over` from a leaf that lagged deletes the listing in which its depot's increments wait

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It takes a fork, a depot on neither side, and a second run from a copy that lacks the increments. No release had it.

**Found by:** a model testing the fixes to `carry-over` on real nodes. The kind and rank are model-labelled.

## How it showed

A counter of 34, with one increment of 5, read 34. Nothing was listed, and nothing printed.

## The cause

It was a regression, from [holding increments back](late-depot-brings-carried-increments-a-second-time.md). Any later run with nothing to wait for took the listing's place, and a copy that lacks the increments has nothing to wait for.

## The fix

Only a copy that has the key as the mark names it takes that place. Any other is listed once, and leaves the mark to the first.

## What it cost

If the forked side changes a waiting document again, both states stay listed for the operator.

## The test

`TestAnOlderCopyLeavesWaitingIncrementsToTheCopyThatHasThem` in `internal/cli`. `lab/bugs/testdata/carry-over-from-a-leaf-deletes-the-listing-of-a-depots-waiting-increments` stages it on real nodes.
