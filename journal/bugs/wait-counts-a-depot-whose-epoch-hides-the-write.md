# Redis's `WAIT` counted a depot that could not show the write, since its epoch held a transaction that still waited

**Status:** fixed

**Rank:** 1, lost data

**Exposed:** It takes an epoch that folds a batch or a conditional write without a change that it builds on, and then the loss of the one disk that has that change.

## How it showed

A batch was folded while its cause was on its way. A depot that then got the cause wrote on top of the batch. All that it asked of a copy was the epoch and that one write, and a depot with just those showed the document as it was before the batch.

## The cause

What a disk's writes rest on was forgotten as soon as an epoch held it, though an epoch may hold a transaction undecided.

## The fix

While its epoch holds such a transaction, a depot asks for all the changes that it has beyond the epoch.

## What it cost

For that epoch, `WAIT` also waits for other depots' recent changes to be on the copies.

## The test

`TestAReadWaitsForATransactionThatItsEpochLeftWaiting` in `internal/storage/store`.

A review read the fix and saw its test fail without it. It found nothing more, and tried no variants on real nodes.
