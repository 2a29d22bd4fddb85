# A partial leaf stays offline beside a healthy upstream, for a value that its put left alone and that it has since overwritten

**Status:** fixed

**Rank:** 2, crash or hang

**Exposed:** No release has it.

**Found by:** a model testing the fixes to leaves on real nodes. The kind and rank are model-labelled.

## How it showed

The new upstream had the leaf's last put whole. The leaf took no updates, and its claims got 503, until the old upstream returned or was removed.

## The cause

A regression of [the fix for a field written again](partial-leaf-still-loses-half-of-its-put-if-its-upstream-wrote-the-field-again.md). The second put's Touch went on naming what the first had left alone.

## The fix

A put names only what it has found itself. Other writes still keep the names of the Touch that they replace.

## The test

`TestAPartialLeafDoesNotWaitForWhatItsNextPutHasOverwritten` in `lab/leafsim` fails without the fix.
`lab/bugs/testdata/partial-leaf-stays-offline-for-a-value-that-it-has-overwritten` stages it on real nodes.
