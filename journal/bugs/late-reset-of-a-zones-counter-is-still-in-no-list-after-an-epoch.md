# If a zone's old home removes a counter and counts afresh, too late, the removal is still in no list once an epoch has folded it

**Status:** open

**Rank:** 2, lost data

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to clocks and leaves on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a take-over, two late grants, and an epoch before the new home hears of them.
Promise: H14, D2.
Expected: a tally of 10 is removed, and 3 are counted: 3 after the retry. Got: one entry of +3, and so 13.

With --control there is no epoch.

## The cause

9a939c2c is incomplete. The head of older-depots-reset-of-a-zones-counter-is-in-no-list, which is marked fixed, names this case. By reading, the epoch folds the
removal away, and removedFrom (home/foreign.go) cannot find it in the copy, where a home writes totals as values.

## The test

`lab/bugs/testdata/late-reset-of-a-zones-counter-is-still-in-no-list-after-an-epoch` stages it on real nodes.
