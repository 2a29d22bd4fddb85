# A retry by filter adds a lost sale to the stocktake that followed it, if that had no condition

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** A conditional increment and a later plain set must both race a delete. Discard the increment before you retry by filter.

**Found by:** a model testing the fixes to retries on real nodes. The kind and rank are model-labelled.

## How it showed

A cut-off depot sold 2 on condition, and then set the stock to 500. Another deleted the document. After a retry by filter it read 498.

## The cause

`State.sparedBy` lets a plain set spare every increment that has lost since, so that one which is retried beside it goes on counting. That also held for a retry by filter of the lost entry itself, though the documents say that this leaves the latest value, with only the increments that it had not seen.

## The fix

From format 11, a lost claim's increments that are retried by filter do not count beside a retried set that had seen them (`State.takenAsAtFirst`). It does not matter why the claim lost. A retry by id still adds them.

The same mistake was in the retry of a retry, after the document had raced a second delete. It added such a sale after all, and dropped one that had been singled out beside a lost set. The second copy of a set now spares just what counted beside the first.
Between those two retries the entry still lists the sale, which its retry rightly leaves out.

It costs a read one more pass over a field's retried increments, where the field's set was retried too. Other documents do no more work.

## What failed

To spare nothing gave 500, but also dropped increments that had been retried beside the set before the delete arrived.

Having the replay say why a batch fell was read through and not built. A batch may both have a rival and race a delete, and one that sleeps under another is not judged again. The documents make no such distinction either.

## The test

`TestARetryInBulkLeavesOutALostIncrementThatAPlainSetHadSeen` and `TestACounterThatRetriesHaveMadeIsTheSameWhenItIsRetriedAgain`, in `internal/crdt`.
One case of `TestARetriedSetDoesNotTakeAnIncrementThatHadLost` required this very bug, of a sale that had lost to a rival. It now retries that sale by id, and the first test has its old steps with the documented answer.
`lab/bugs/testdata/retry-by-filter-adds-a-lost-sale-to-the-plain-stocktake-that-followed-it` stages it on real nodes.
