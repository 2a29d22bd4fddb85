# A value that was discarded could stay in a file at its own depot until that list next changed

**Status:** fixed

**Rank:** 3, security

**Exposed:** It takes a core so busy that the loop stalls for a few milliseconds at one point. No read showed the value.

**Found by:** `TestASettledValueLeavesEveryDisk`, once in CI, and then once in about 200 runs on starved cores. The kind and rank are model-labelled.

## The cause

A review starts a job, and goes on to look for files that the catalog no longer names. If the job dropped a segment meanwhile, the look went by the old catalog, and was noted as done for the new one's version.
With a pause of 60 ms at that point, the test failed four times in four.

We first suspected `Kept`, which reads the catalog twice. A pause there changed nothing.

## The fix

The look is noted under the version of the catalog that it went by.

## The test

`TestAFileThatAJobLetsGoDuringAReviewIsSwept`, in `protocol/aside`.
