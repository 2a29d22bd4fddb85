# A retry of a stock that a lost batch had set erases the sales that were made from it meanwhile

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes a batch that sets a number in a document which exists, an increment of that number, and the loss of the batch. The field then shows the increments alone, and a retry replaces them. Read the field first, and add them again.

**Found by:** a model that was fixing the merge, by reading.

## How it showed

A stock of 100 from which 2 were sold read -2 once its batch had lost, and 100 after the retry.

## The cause

A retry writes its value afresh, so its Reset takes every increment that shows (`editor.set`), though the original had not seen them.

## The fix

From format 10 on, the copy of a lost claim's integer takes only the increments that its original had seen, and those that another set has taken (`editor.resetAsAtFirst`). So it gives what the original would have given. That holds only in the original's own document.

The model required the old answer, and now requires this one (`edit.keepsIncrement`). Only a retry does more work.

## The test

`TestARetriedSetKeepsTheIncrementsThatItHadNotSeen` in `internal/crdt`.
