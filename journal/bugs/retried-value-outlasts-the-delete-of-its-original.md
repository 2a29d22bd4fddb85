# A retried value outlasts a delete of its original, if the deleter held the retry but had not heard that the original had lost

**Status:** open

**Rank:** 3, wrong answer

**Exposed:** It takes a write into a claimed document that loses, a retry of that write, and a delete at a depot that has the retry and lacks the claim's rival. Nothing is lost: delete the document again.

**Found by:** history 9146 of CI's 9,600. The kind and rank are model-labelled.

## The cause

A write leaves a farewell to each copy that it holds and that does not count for now, if it removes or sets that field (`editor.takeLeaveOfUnshown`). A delete writes to no field but a counter. So in the history it took the retry's number, and left its other values.

## What was tried

[A patch](../patches/retried-value-outlasts-the-delete-of-its-original.patch) of four lines has a delete of the document count as a removal there. It passes the reproduction, 2,000 variations on it, history 9146, the tales that once failed, and the tales of retries.
It is left out because it changes what such deletes write, and so an unknown share of the histories, which there was no time to play. It also needs a rule of format 11, or it changes what a writer of format 10 records.

## The test

`lab/bugs/testdata/retried-value-outlasts-the-delete-of-its-original` tells it as a tale, and is expected to fail.
