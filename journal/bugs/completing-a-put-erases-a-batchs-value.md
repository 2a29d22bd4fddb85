# A depot that completes its put erases a value of its own batch, if that has lost to the delete and then stands after all

**Status:** fixed

**Rank:** 3, lost data

**Exposed:** No release had it. It took a batch with a condition and a put at one depot, a racing delete that reached that depot, and then an epoch that had the batch and lacked the delete.

**Found by:** history 1452 of CI's 9,600. The kind and rank are model-labelled.

## The cause

The batch had fallen to the delete, so the depot took the field's older value for the put's, and [restated it](../620-completing-a-put.md). The epoch then made the batch final. A writer's later value in a field replaces its earlier ones, so the batch's was in no read or list.

## The fix

While no epoch has the delete, a depot leaves out the fields in which its present writer has a value that may yet stand. The search after the next swap completes them, if that value has lost for good.
To leave them out for as long as the batch is undecided would lose the older value, since the fold of the delete drops it. A batch cannot stand after that fold.

## The test

`TestCompletingAPutTakesNothingOfABatchThatMayYetStand` in `internal/storage/store`.
