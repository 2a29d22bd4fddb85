# A retry of a stock that a lost batch had set erases the sales that were made from it meanwhile

**Status:** open

**Rank:** 2, wrong answer

**Exposed:** It takes a batch that sets a number in a document which exists, an increment of that number, and the loss of the batch. The field then shows the increments alone, and a retry replaces them. Read the field first, and add them again.

**Found by:** a model that was fixing the merge, by reading.

## How it showed

A stock of 100 from which 2 were sold read -2 once its batch had lost, and 100 after the retry.

## The cause

A retry writes its value afresh, so its Reset takes every increment that shows (`editor.set`), though the original had not seen them.

## What is left to try

No fix has been tried. The copy could take only what its original's Reset had, as a retry in bulk does for other retries' increments (`editor.spareCopies`). That changes what every retry of a counter gives.

## The test

`lab/bugs/testdata/retry-of-a-lost-set-erases-the-increments-made-on-it` is expected to fail.
