# A rebuttal waited for any slow batch, and so could come too late to defend a hold

**Status:** fixed

**Rank:** 3, broken promise

**Exposed:** It took a claim from a fast clock arriving while the node was drafting a slow batch.

## How it showed

In a review, `Rebut` did not return until a slow write to an unrelated key was over. That can take minutes, in which the deadline may pass or an epoch make the claim final.

## The cause

Every write with no steps waited for the reservation, since closing totals and withdrawing values may touch any document. A rebuttal has no steps either.

## The fix

A rebuttal goes ahead. It changes only verdicts, as a peer's would.

## What it cost

Nothing.

## The test

`TestARebuttalDoesNotWaitForASlowWrite` in `internal/storage/store`.
