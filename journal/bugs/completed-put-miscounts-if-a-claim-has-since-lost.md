# A completed put lists a wrong number, even a negative one, if a claim on that counter lost in the epoch that brought the delete

**Status:** fixed

**Rank:** 3, wrong answer

**Exposed:** No release had it. It took a put that raced a delete, and an undecided write with a condition that set, removed or incremented one of its counters.

**Found by:** histories 2651 and 3771 of CI's 9,600. The kind and rank are model-labelled.

## The cause

What a delete took of a counter is worked out as a difference between the view before the swap and the one after ([journal 620](../620-completing-a-put.md)). The claim stood in the first, and had fallen in the second.
So increments that it had removed were taken off a counter that lacked them, and one that it had made was taken off though a later set had taken it already.

## The fix

The old document is read without the transactions that edit a counter and have since fallen. Our first fix left out only those that set or removed one, and cured only one of the two histories.

## The test

`TestACompletedPutCountsAlikeWhateverAClaimThatHasSinceLostHadDone` in `internal/storage/store`.
