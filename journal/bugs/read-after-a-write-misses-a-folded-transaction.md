# `Tideline-After` answered without the write, if that rested on a transaction which an epoch had left waiting

**Status:** fixed

**Rank:** 2, wrong answer

**Exposed:** It takes an epoch that folds a batch or a conditional write without a change that it builds on, and a reader that still lacks that change.

## How it showed

A batch set `state` to `held`, and was folded while its cause was on its way. A put of `{"by":"ada","state":"held"}` then left that field alone. A reader with the epoch and the put did not wait, and showed `"state":"free"`. If the batch had made the document anew, it showed none of the put.

## The cause

The receipt named the batch. But the reader looked for waiting changes only in its overlay, and left out those that were committed.

## The fix

If the epoch holds a waiting transaction by a named writer, the reader looks for it in the snapshot too, under the key or the prefix that is read.

## What it cost

If the cause has gone for good, a read of those keys that names that writer gets 503 for as long as epochs carry the transaction. Other reads cost nothing more.

## The test

`TestAReadWaitsForATransactionThatItsEpochLeftWaiting` in `internal/storage/store`.

A review read the fix and saw its test fail without it. It found nothing more, and tried no variants on real nodes.
