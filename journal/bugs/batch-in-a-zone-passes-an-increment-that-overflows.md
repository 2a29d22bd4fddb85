# A batch in a zone is granted though one of its increments overflows, if a later one takes the sum back

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a rare combination.

**Found by:** a model testing the fixes to late grants and lists on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: plain use, with a counter at the limit.
Promise: N4: an increment past signed 64 bits gets 409 overflow; C8: if one edit is refused, nothing is written.

Expected: 409, as outside a zone. Got: 200.

With --control the key is in no zone.

## The cause

new with 6a90392f. combined (internal/replica/home/edit.go) makes one edit of the run, and only the sum is checked.

## The fix

A zone combines only patches.

## The test

`TestABatchsEditsOfOneKeyAllTakeEffect` in `lab/zonesim` fails without the fix.
`lab/bugs/testdata/batch-in-a-zone-passes-an-increment-that-overflows` stages it on real nodes.
