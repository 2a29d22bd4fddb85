# If a zone's old home removes a counter and counts afresh, too late, the removal is still in no list once an epoch has folded it

**Status:** fixed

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

## The fix

The copy has the total that the late grants left. If that is only what they added, and the term began with another total in that field, they counted afresh, and the entry sets the field (`lateGrants.countAfresh`).
It costs one more read for each key with late grants, and nothing for a grant.

If the successor has since set that field, nothing says what the term began with: that has [a fix of its own](late-removal-that-an-epoch-folded-is-unlisted-if-the-successor-set-the-field.md).

## The test

`TestALateResetIsListedThoughAnEpochHasFoldedIt` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/late-reset-of-a-zones-counter-is-still-in-no-list-after-an-epoch` stages it on real nodes.
