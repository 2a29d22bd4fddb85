# A swap that came during a long judgement stopped the loop until that ended

**Status:** fixed

**Rank:** 2, broken promise

**Exposed:** It could happen when an epoch was committed while a returning depot's claims were being judged.

## How it showed

It was found by reading. In a test that holds a judgement up, the swap never returned.

## The cause

The swap runs on the loop, and takes the lock that peers' changes hold while they are judged. The next view then judged them again for the new epoch, while clients waited.

## The fix

If that lock is taken, a job waits for it and judges those changes on the new snapshot. The loop then tries the swap again. A judgement that begins in the instant between the look and the swap is still waited for.

## What it cost

Nothing.

## The test

`TestASwapDoesNotStopTheLoopForAJudgement` in `internal/replica`.
