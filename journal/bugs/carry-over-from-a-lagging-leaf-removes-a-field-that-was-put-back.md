# `carry-over` from a leaf that lagged removes a field that its depot had put back

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** It takes a fork, and `carry-over` from two copies of the forked side, such as a depot and its leaf.

**Found by:** a model testing the fixes to `carry-over` on real nodes. The kind and rank are model-labelled.

## How it showed

The depot lifted a hold and put it back. The leaf saw only the first, and patched another field. Its run removed the hold, and listed nothing.

## The cause

A write that restores the kept side's value left no mark, and [the fix for copies that lagged](carry-over-from-a-lagging-leaf-brings-back-a-cancelled-booking.md) looked only at the writes that show in the later copy.

## The fix

Such a key gets a mark too, with a digest of those writes. A later copy's edits are made only if it shows just those, or has all that the earlier copy had. Otherwise it is listed. That costs one write for each key that the forked side wrote without changing it.

## The test

`TestAWriteThatRestoresTheKeptSidesValueIsNotUndoneByALaterCopy`, in `internal/cli`.
`lab/bugs/testdata/carry-over-from-a-lagging-leaf-removes-a-field-that-was-put-back` stages it on real nodes.
