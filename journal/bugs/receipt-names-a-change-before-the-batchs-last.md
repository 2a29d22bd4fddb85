# The receipt of a batch can name a change before the batch's last

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It was seen once in 9,600 simulated histories, for a batch that edited one much-written document three times; no write was lost.

## How it showed

A batch deleted one document with a condition, and patched a second twice and then deleted it. Its four edits should have ended at number 251, and its receipt named 250.

## The cause

The two patches had been [combined](batch-on-a-wide-document-stops-all-writes.md), and took one number between them. So the receipt did name the log's last change.
But the documents say that each edit of a batch is one change, and the count of lost writes goes by that, as the simulator does. Damage to such a batch would have been counted short.

## The fix

An edit that is combined with an earlier one now takes its number all the same, though it writes no row under it.

## What it cost

Nothing.

## The test

`TestCombinedEditsTakeANumberEach` in `internal/storage/store`.
