# An increment is listed as deleted or expired, though the rest of its conditional batch shows

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It took format 10, and a batch that created a document, lost for a time and then stood. Meanwhile a depot had added to that document and deleted it.

**Found by:** history 8104 at `944c8e32`. The kind and rank are model-labelled.

## How it showed

The simulator's check that a conditional write stands or falls whole failed.

## The cause

A regression from the backing of creations (`internal/crdt/merge_backing.go`). The replay took it that whoever deletes a document has seen its creator stand, so such a delete never felled the creating batch.
With a backer the document shows while that batch has fallen. The delete then took only the backer's increments, and the batch's own were listed when it stood after all.

## The fix

A delete that saw only backers names the creating batch as missed, and so races it like any batch that it did not see. The mark that keeps a beaten creation down does the same.
A deadline needs nothing more, since its own witness leaves out a batch that has fallen.

## What it cost

Two more dots in such a delete, however many writers there are. Other deletes compare two pointers more. It was not timed.

## The test

`TestABatchFallsToADeleteThatSawOnlyTheBackersOfItsCreation` in `internal/crdt` fails without the fix.
