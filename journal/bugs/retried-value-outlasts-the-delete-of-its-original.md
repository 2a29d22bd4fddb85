# A retried value outlasts a delete of its original, if the deleter held the retry but had not heard that the original had lost

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** It takes a write into a claimed document that loses, a retry of that write, and a delete at a depot that has the retry and lacks the claim's rival. Nothing is lost: delete the document again.

**Found by:** history 9146 of CI's 9,600. The kind and rank are model-labelled.

## The cause

A write leaves a farewell to each copy that it holds and that does not count for now, if it removes or sets that field (`editor.takeLeaveOfUnshown`). A delete writes to no field but a counter. So in the history it took the retry's number, and left its other values.

## The fix

In format 11 a delete of the document counts as a removal there (`deletesTakeUnshownCopies`). Only a document that has had a retry reaches that code.

## The test

The tale `a-delete-takes-a-retry-that-it-holds`, in `lab/sim/testdata/tales`.
