# The model refuses a put that repeats a counter, and so takes away an increment that a lost delete had hidden

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It has shown in one simulated history. It took two creations of a key that merged, a batch that deleted only one of them and lost, and a put before that was known. The counter reads what was put.

**Found by:** history 3925 at `944c8e32`. The kind and rank are model-labelled.

## How it showed

1. Depot c creates a key by setting a counter, and d creates it by adding 2.
2. Depot d, which has not heard from c, deletes it in a batch.
3. Depot c reads the counter without the 2, and puts it back unchanged.
4. The batch loses. The 2 is neither counted nor listed.

## The cause

A put takes for good what a provisional delete had taken (`editor.replaceDeleted`), even in a field that it leaves as it is.
Two rules meet here. A put replaces what it would have replaced in a deleted document, and it leaves alone a field that it does not change. The merge goes by the first, and the model by the second.

## The fix

**The model was wrong, and the merge has not changed.** The documents promise that a plain put replaces what it would have replaced in each deleted document. Had the 2 been on show, this put would have replaced it.
Its depot held both the increment and the delete, and its client was told that the counter read what it had put. To count the 2 again is [the bug that its family was fixed for](put-that-repeats-a-count-gets-a-deleted-documents-increments.md), and `TestAPutKeepsTheSetThatItLeavesAloneThoughADeleteLoses` already required as much of merged creations.

The model now has that rule, in both directions (`lab/model/hidden.go`). Such a put may take the increment. It must, where the key has only plain creations, and no retry or deadline. With no such put the increment must still count.

## The test

The model's story "a put that repeats a counter takes the increments that a lost delete hid" has each of the four answers. `lab/sim/testdata/tales/put-repeats-a-count-beside-a-deleted-creation.txt` is the history without a seed, and failed with the old model.
