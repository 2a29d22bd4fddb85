# A compaction adds an old increment to a counter that nobody is writing, if a put had repeated that counter after two deletes which lost

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an outage in which two batches that delete a key lose.

**Found by:** a model testing the fixes for lost deletes on real nodes. The kind and rank are model-labelled.

## How it showed

At one depot a batch deleted a tally. Then came +16, a put of 500, another such batch, +100, and a put that repeated the 100. Both batches lost. The tally read 100 until the next epoch, and then 116.

## The cause

The first put's Reset in the oldest document was the latest set. Its replaced sibling kept the 16 away until the fold dropped it. This is a regression of `bc4c566f`.

## The fix

[An edit leaves no Reset in a deleted document](put-that-repeats-a-count-gets-a-deleted-documents-increments.md), and [a replaced one counts for nothing](epoch-brings-back-an-increment-that-a-retried-set-had-taken.md).

## The test

`TestWhatAPlainEditDecidedOutlastsTheDeletesBeforeIt` in `internal/crdt` plays its kind at random. `lab/bugs/testdata/epoch-changes-a-count-that-a-put-repeated-after-two-lost-deletes` stages it on real nodes.
