# `carry-over`, run again, adds no waiting increments if the forked side has changed that document since

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It takes a fork, a depot that is away for the first run, and a later change to a waiting document on the forked side, such as that depot's own increment. Both states are listed, so nothing is lost: settle the later by hand, and delete both.

**Found by:** a model testing the fixes to `carry-over` on real nodes. The kind and rank are model-labelled.

## How it showed

A counter of 34, with increments of 5 and 2, read 34 after two more runs with no depot absent. One listing still said to run the command again. The other said that the document had been carried over, which it had not.

## The cause

It is a regression, from [the fix for a copy that lagged](carry-over-from-a-leaf-deletes-the-listing-of-a-depots-waiting-increments.md). Only a copy in the very state that the mark named could take the listing's place, so a later copy was refused as an older one is.

## The fix

A mark names its copy, [whose clock is recorded](carry-over-from-a-lagging-leaf-brings-back-a-cancelled-booking.md). Any copy that has all of that clock takes the listing's place, and waits in its turn if a depot is still absent.
It does not once a copy with other writes to the key has been listed, since an operator may have added those by hand.

## The test

`TestALaterCopyTakesThePlaceOfWaitingIncrements`, in `internal/cli`.
`lab/bugs/testdata/carry-over-run-again-adds-no-waiting-increments-if-the-counter-has-changed` stages it on real nodes.
