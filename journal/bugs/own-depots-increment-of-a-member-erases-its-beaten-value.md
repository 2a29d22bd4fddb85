# A value that lost to an object is destroyed when its own depot increments a member of that object

**Status:** fixed

**Rank:** 2, lost data

**Exposed:** It took plain use, after an outage in which one depot replaced an object with a value while another edited its members.

**Found by:** a model testing the fixes to the merge on real nodes. The kind and rank are model-labelled.

## How it showed

A cut-off depot set `cargo` to a text, and lost to a later edit of `cargo.tons`. Once it was back, it incremented `cargo.scans`. The text was then in no read, conflict or list. It is the same at f4a07a2b.

## The cause

[The fix for other depots' edits](increment-of-a-member-erases-another-depots-value.md) still wrote an Object where the writer had a value of its own, and a writer has one slot for both.

## The fix

From format 10, an increment of the object's own members writes no Object there (`editor.addsBesideItsOwnValue`). It outranks the value by itself, and if a delete races the two, the quarantine lists them apart.
That does not hold for [a patch, a put, or an increment that lies deeper](own-depots-patch-of-a-member-erases-its-beaten-value.md), which has a fix of its own.

Such an increment writes one entry fewer. Any other increment within an object looks three times more at the cells of that object's own field.

## The test

`TestAnEditLeavesTheConflictsOfFieldsThatItDoesNotChange`, in `internal/crdt`. `lab/bugs/testdata/own-depots-increment-of-a-member-erases-its-beaten-value` stages it on real nodes.
