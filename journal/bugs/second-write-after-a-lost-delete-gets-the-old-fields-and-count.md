# A put still gets a deleted document's fields and increments, if an increment or a patch had created the key again before it

**Status:** fixed

**Rank:** 1, wrong answer

**Exposed:** It takes an ordinary fault.

**Found by:** a model testing the fixes of the merge and of take-overs on real nodes. The kind and rank are model-labelled.

## How it showed

Takes: a batch that loses a claim.
Promise: M1, a put replaces the document; M6, a write always replaces what it had seen.

One depot makes every write to a tally, {"note": "old", "n": 7}. A batch that will lose its crane deletes it. An increment creates it again.
A plain put then makes it {"n": 100}. Expected: {"n": 100}, whether the batch stands or not. Got: {"n": 107, "note": "old"}.

With --control the put creates the key itself.

## The cause

Only the write that created the key again said what it would have done to the deleted document. And the Reset that it left there spoke for its own set alone, so a second set got the old increments back too.

## The fix

From format 10 on, every plain edit of the new document replaces what it would have replaced in the old, unless it would itself lose with its document. A put reaches every hidden document, and a patch each writer's last. Neither repeats what is gone for good. The increments are also Taken, for all later sets.

A Taken in place of the Reset failed. A removal's Reset then stayed the latest set in one of two merged creations, and a fold changed the count (seed 1361 of `TestNoIncrementCountsTwice`). So both are written, but for a set that a put leaves as it is.
At first each put then took the Reset of the one before for something left to replace, and wrote to every hidden counter again (`TestAPutDoesNotReplaceAHiddenCounterTwice`).

[The Reset has since gone](put-that-repeats-a-count-gets-a-deleted-documents-increments.md), and [a patch reaches every hidden document](removed-field-and-old-count-return-after-three-lost-deletes.md).

A plain edit of a key with deleted documents now goes through those that the cache keeps. Other keys pay one comparison. We have not timed it.

## The test

`TestALaterWriteReplacesWhatALostBatchHadDeleted` and the three after it, in `internal/crdt`. `lab/bugs/testdata/second-write-after-a-lost-delete-gets-the-old-fields-and-count` stages it on real nodes.
