# `carry-over` only lists a leaf's edit, with an untrue reason, if its depot had rewritten an equal value

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a fork, and `carry-over` from two copies of the forked side, such as a depot and its leaf. No release had it.

**Found by:** a model testing the fixes to `carry-over` on real nodes. The kind and rank are model-labelled.

## How it showed

The depot reported a crane as up again, and the leaf then named a ship there. That edit was listed as showing a write that had been undone.

## The cause

It was a regression from [the fix for copies that lagged](carry-over-from-a-lagging-leaf-brings-back-a-cancelled-booking.md), which took a write that had left no mark to have been replaced.

## The fix

[Such a write now leaves a mark](carry-over-from-a-lagging-leaf-removes-a-field-that-was-put-back.md), which tells the two apart.

## The test

`TestAWriteThatRestoresTheKeptSidesValueIsNotUndoneByALaterCopy`, in `internal/cli`.
`lab/bugs/testdata/carry-over-lists-a-leafs-edit-as-undone-if-its-depot-rewrote-the-same-value` stages it on real nodes.
